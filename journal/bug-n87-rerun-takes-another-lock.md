# N87: a rerun that takes another lock is refused

**Found** by the chaos run, whose task opened a lock for its worker's GPU with `"wb"`. An independent tester judged that to be right code.

**Cause.** A file that a lost run had emptied must be [written again](begun-files.md) by the next. One that picks another lock leaves it alone, just as one does that skips a result for its date.

**Open.** It is loud, and takes a lost run, a path that differs between runs, and a name that does not end in `.lock`. Excusing empty files would pass a stamp that was opened before its work was done.

**Test.** `test_a_rerun_may_take_another_lock`, in `tests/faults/test_begun_files.py`.
