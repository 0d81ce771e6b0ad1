# A replica observation made two writes of one host concurrent

**How it showed.** A host writes a block twice within a round trip to the reference clock, so the bounds of the two calls overlap.
The stage orders them by the host's own clock: it defers the second begin until after the first end. An observation needs the begin of
every running write, so a message released all deferred begins. The two writes were then concurrent, and the loss of the second passed.

| Option | Result |
|---|---|
| Release the first write's end together with the begin | Unsound: the end would precede its upper bound, and another host's call could be ordered after it wrongly |
| Release only the begins that no waiting end precedes | That end may not be in the log yet, so the order would depend on how the log is divided |
| **Defer the message until the begins before it are released** | Chosen. A message already comes at an arbitrary time after its reads, and the rule allows for that |

**Cost.** On a cluster, a message is judged later by the rest of the running writes, or until their hosts report them as started:
one shipping interval. All messages wait alike, which keeps them in log order. On one machine no begin is deferred, and nothing changes.

**Tests.** tests/judge/ordering/test_messages.py has the lost write, the false violation that the release had cured
(`test_message_with_a_reference_time_follows_the_begin_of_a_running_write`), and messages that wait across chunks and checkpoints.
