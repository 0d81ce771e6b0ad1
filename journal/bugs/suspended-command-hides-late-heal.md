# Ctrl-Z hid a late heal

**Found by.** An independent tester (a model).

**How it showed.** A store that healed 12 s after its fault passed with a window of 3 s, if the command was suspended
for 14 s.

**Cause.** Only the agent is in the terminal's process group. Its suspension counted as a stall of the servers'
machine, while the load went on.

**Fix.** The agent ignores SIGTSTP. A suspended agent could not undo its faults in time either. A handler was not
used, because the agent's child processes would still stop.

**Cost.** Ctrl-Z and `bg` no longer move a run to the background, and hooks inherit the ignored signal.

**Test.** `test_suspended_command_does_not_extend_the_heal_window`.
