# T147: a repeat reads the half file of a dropped collection's task

**Found by** an independent tester. It was never released.

**How it showed.** A script drops unfinished data from `persist(wait=False)`, and computes the same task again. The repeat takes the file that the dropped run is writing for whole.

**Cause.** Since T131's fix that run goes on. `BegunCore._concerns` leaves out a file that a current run began after the reader's graph was submitted.

`x = persist(...)`, run twice, does the same, and the dropped run may also write over its repeat's file.

**Fix.** The client holds back a repeat's `Start` until the earlier work is over (`client/forerunners.py`). A graph repeats dropped data if it calls a function of the same name, other than Dask's, NumPy's and the like, or is persisted with the same operations and size. Data that a wanted graph still reads does not count. A collection that is persisted again waits for its first persisting, dropped or not. An assignment drops the old data only after the new is submitted, so a persist that is like an unfinished one first waits 0.25 s.

| Option | Verdict |
|---|---|
| Change `_concerns` | No: a run learns what to watch only as it starts, and it would not stop a late write |
| Stop the dropped run when a like graph comes | No: that is T131 again |
| Hold every graph that may have effects | No: one stuck task with no handle would stop a whole notebook |
| Hold those that share a word of their keys | Built first. An independent tester stopped an unrelated call with `lambda`, and `sum` would do too |
| Hold those that share a function | Taken. After 3 s a warning names the job to cancel |

**Still open** for the script's own code, which cannot be made to wait in a finalizer, for other functions, and for a repeat that began before the drop.

**Cost.** A repeat waits as long as the dropped tasks run, even if it has other files. That is their whole graph while a persisted part of it is kept. Once a client has persisted something, each submission looks at one task of each kind.

**Tests.** `tests/bugs/writers/dropped_persists_run_meets_its_repeat.py`, `test_a_repeat_of_unfinished_persisted_work_comes_after_it` and those after it, and `tests/graph/test_functions.py`. `test_a_task_of_dropped_data_does_not_write_over_the_scripts_file` is expected to fail.

**Closed** by [a new rule](cancelling-does-not-interrupt.md), which replaces the fix above. Dropping now waits for a task that has acted, and kills any other.
