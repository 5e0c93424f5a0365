# J131: the drain command drops what a worker brings back

**Found by:** An independent tester.

**How it showed.** The holder of 60 random chunks was paused for over a lease, and given to `tidegraph drain` just after it rejoined. It exited 0 with 10 restored, though it had 120 s of grace and a `--checkpoint-dir`. With SIGTERM all 60 were saved.

**Cause.** The fix of J122 is in `_Worker._leave_within`. A `control.Drain` goes straight to the incarnation, and `_Worker._drained` then stops the process whatever `Remains` has.

**Fix.** None yet.

**Test.** `tests/bugs/operating/drain_command_drops_what_a_worker_brings_back.py`.
