# H23: a standby never replaced a scheduler that hung in a system call

**Found by:** An independent tester.

**How it showed.** With its standard error full, the scheduler answered nobody, and the standby waited for ever.

**Cause.** The pulse has a thread of its own, which did not ask whether the event loop was alive.

**Fix.** Once the scheduler is serving, the pulse stops a third of a lease after its last tick.

**Test.** `test_a_standby_replaces_a_scheduler_that_hangs_in_a_system_call`.

**Cost.** None. A scheduler that hangs before it begins to serve is still waited for, since reading a state may take long.
