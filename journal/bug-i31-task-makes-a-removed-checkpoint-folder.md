# I31: a task makes the checkpoint folder again, and holds it open

**Found by:** An independent tester.

**How it showed.** The cluster's own folder in `--checkpoint-dir` was removed while the cluster ran. A running task that was waiting for that made it again and opened it, and later read and deleted another analyst's saved result. `status` showed no gap.

**Cause.** Removing a folder removes the mounts that hide it. Workers hide the new one within a second, but a task keeps what it has opened.

**Fix.** In part. Purges of what is empty or old now spare that folder ([J61](bug-j61-drain-trusts-an-old-pack.md)). One that is removed outright is still open to this. Ending every running task when the folder changes was considered and not built: a remount looks the same, and it would fail others' `at_most_once` tasks.

**Test.** `tests/bugs/core/remade_folder_is_open_to_a_task.py --removed --squat`, expected to fail.

**Cost.** None that we know of.

**Closed since,** by [allowing folders](confine-by-what-is-allowed.md). `--checkpoint-dir` itself is covered, and that mount outlasts the cluster's folder. If it holds a data folder it cannot be, and `status` says so. The tests above must now pass.
