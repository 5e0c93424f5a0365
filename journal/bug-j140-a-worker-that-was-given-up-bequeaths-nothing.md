# J140: a worker that was given up bequeaths nothing

**Found by:** An independent tester.

**How it showed.** Both holders of a future's random value were paused for over a lease, and the scheduler was stopped. They woke, read their dismissal and got SIGTERM. Each exited 0 with the value in its memory and nothing in `--checkpoint-dir`, and the future was lost. If their leases had not ended, they saved it.

**Promise.** B8 and O3. `docs/operating.md` says that the last workers to drain save irreplaceable data even with no scheduler.

**Cause.** The `Bequeather` belongs to an incarnation, and saves only its lanes. Nothing saves `Remains`: `_Worker._leave_within` waits half the grace for a scheduler, and then stops.

**In af1c33f2.** It shows there too.

**Fix.** [J133's](bug-j133-drain-without-a-scheduler-drops-returned-values.md).

**Test.** `tests/bugs/operating/given_up_worker_bequeaths_nothing.py`.
