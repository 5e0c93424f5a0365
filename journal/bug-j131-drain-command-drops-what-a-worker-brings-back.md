# J131: the drain command drops what a worker brings back

**Found by:** An independent tester.

**How it showed.** The holder of 60 random chunks was paused for over a lease, and given to `tidegraph drain` just after it rejoined. It exited 0 with 10 restored, though it had 120 s of grace and a `--checkpoint-dir`. With SIGTERM all 60 were saved.

**Cause.** The fix of J122 is in `_Worker._leave_within`. A `control.Drain` goes straight to the incarnation, and `_Worker._drained` then stops the process whatever `Remains` has.

**Fix.** There is one way of leaving. A drain begins at once, however it was asked for, and the worker's core counts its remains as held (`Offering`). The scheduler restores them on a draining worker too, from where they are handed over like any value. J122's delay is gone.

**Cost.** Remains that stay wanted but cannot be taken back yet keep their worker for its whole grace, where it was half.

**Test.** `tests/bugs/operating/drain_command_drops_what_a_worker_brings_back.py`.
