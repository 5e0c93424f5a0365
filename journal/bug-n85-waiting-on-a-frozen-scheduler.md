# N85: with `--no-state`, a client is refused for up to 10 s after a frozen scheduler is replaced

**Found by:** CI, on an overloaded machine.

**How it showed.** In `test_nobody_goes_back_to_an_earlier_epoch`, a status query raised `SchedulerUnavailable` and named the old scheduler's address, though its successor had been serving for 4 s. With a pause of 5.5 s between the freeze and the successor's start, it failed again at the first try.

**Cause.** After four short attempts, each attempt to reach a silent scheduler lasts 10 s. The dialer leaves an attempt when the cluster file comes to lead elsewhere, but it looked only if the scheduler kept its state, since only then is a lease running out. A query waits for 4 s either way.

**Fix.** It looks whenever it has a session (`net/stream/dialer.py`). A process with no session, which has never reached the frozen scheduler, still finishes its attempt first.

**Test.** `test_an_attempt_that_hangs_is_left_once_the_file_leads_elsewhere`. The test that first showed it is unchanged, and passes with the pause.

**Cost.** While an attempt hangs, the cluster file is read fifteen times a lease, as it already was with a state.
