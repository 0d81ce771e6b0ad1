# At 400 servers, every error was excused

**Problem.** A run on 400 servers passed although 47% of its writes had timed out. In the simulation, with 400 servers, 1,205 faults in
40 s and every server within a heal window, a store that failed a tenth of its calls on healthy replica sets passed too. No call at all was "outside faults".

## Causes

1. A fault excused its servers for its whole heal window. At one fault a second and 10 minutes, that is always every server.
2. On an `ExtentTarget`, any server's fault made all errors indirect, and those could be a tenth of all calls.
3. With over 65,536 extents the relays know no locations, so any server's fault excused everything.
4. An empty sample satisfied the limit.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A fault's time | Until its servers are verified, but at least six operation timeouts or a tenth of the window. Windows up to 30 s are as before, at the default timeout | Until verification alone: a server that missed no write is verified at once, while a real store's clients still reconnect |
| A metadata fault | All servers for that recovery time, and then each until it is verified | Until all are verified: some server always has a newer fault |
| Indirect errors | Their allowance shrinks by 12 / servers, down to `max_error_fraction` of the calls on healthy servers. Clusters of up to 12 servers, on which the real stores were measured, keep their limit | An allowance per failover. At two transitions a second it exceeds a tenth of the calls |
| Unknown locations | The coordinator locates 8 failed calls a second, drawn by weight, and scales the result | A bound from the share of faulty servers: 80 of 400 can explain the failure of half of all calls |
| Too small a sample | Under 2% of the calls, or 500, the excused failures are limited too | 10%. The load is steered to faulty servers, and a correct store with 60 servers had 9% of its calls outside faults |

The 12 is a judgment, not a measurement: no large real store was available. If one couples its servers more, a correct run is `inconclusive`,
and the reason names the limit to raise.

## Results

Simulated, 400 servers, 40 s of generated kills and partitions:

| Store | Before | After |
|---|---|---|
| A table, a tenth of the calls on healthy sets fail | `pass`, with 0 calls outside faults | `inconclusive`: 177 of 1,881 failed |
| The same, correct | | `pass`: 0 of 2,143, and 865 failures were excused |
| Sampled extents, a tenth fail | | `inconclusive`: an estimated 716 of 7,243 |
| The same, correct | | `pass`: 0 of 7,822 |

With real processes, the reference store on 30 servers passed under 40 generated faults with a heal window of 90 s: 0 of 25,060 calls outside
faults failed, and 2,679 failures were excused.

The first version of the test began its errors with the first fault. The old code then caught them in the seconds before every server had had
a fault, which a run of 72 hours does not have. So the case starts with a short pause of all servers.

**Not covered.** The reports of a relay that was out of contact for over a second are still left out, and a move to or from a faulty server still
excuses all servers whose extents changed. Only the limit for a small sample bounds those.

**Tests.** tests/coordinator/test_failed_calls.py, and `test_excuse_ends_after_the_recovery_time_once_the_server_is_verified`.
