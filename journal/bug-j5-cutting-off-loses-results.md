# J5: cutting off the scheduler lost finished results

**Found by:** An independent tester.

**How it showed.** After a cut of 20 s the scheduler had given up every worker. They discarded their values as they rejoined, and a finished job was lost.

**Cause.** A result was called saved when it was in two workers' memory, and a worker that loses its lease must forget everything.

**Fix.** A detached job is done only once its results are synced to a file, its *shelf*: in the checkpoint folder if one works, or else with the state. The scheduler pulls them through the relay, so workers need not see the folder, and serves them the same way, so collecting needs no worker. An output that loses its last worker stays done. If no disk takes them, the job is announced with a warning and tried again. The simulator has shelves, spoils them, and allows a shelved job neither to run nor to fail.

We did not let workers keep values across a lost lease. That would save these results only while the processes live.

**Test.** `tests/faults/test_saved_results.py`, and `test_saved_results_need_no_worker` in `tests/sim/test_keeping.py`. The script is in `tests/bugs/`.

**Cost.** Each detached result crosses the scheduler once, and takes its size on disk. The protocol and the state's format change. A cluster with neither folder still has only two copies, and says so at `submit`.

**What an independent tester found in the fix.** Many jobs being saved at once flooded a slow worker's link, so each holder now has one piece in flight. Collecting a hundred at once was taken for a bad disk, which J23's limit mends. And a checkpoint folder that was moved stranded its jobs, so a shelf is now looked for in the new one too. Each has a script in `tests/bugs/operating/`.

**Found in CI, after the fix.** A job that was cancelled just as its results were being saved could leave their file behind. The writer now exists before its file does, and what it finished too late is removed.
