# J2: collecting a job during a pause destroyed it

**Found by:** An independent tester.

**How it showed.** Both holders of a finished detached job paused for 12 s while a client collected. Both copies were given up, and the job failed as random.

**Cause.** `is_fragile` knew that persisted graphs are sealed, and not that announced detached ones are. The simulator's `may_lose_values` had the same list.

**Fix.** `core/scheduler/safety/keeping.py` is now the one place that says what may be given up, and no graph with a sealed value may be written off. The simulator holds announced jobs to that. With a disk, the client is sent to the shelf instead (J5).

**Test.** In `tests/sim/test_keeping.py`: `test_collecting_during_a_pause_gives_up_nothing`. The script is in `tests/bugs/`.

**Cost.** On a cluster with no disk, collecting waits for a silent worker for up to a lease.
