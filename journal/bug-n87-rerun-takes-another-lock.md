# N87: a rerun that takes another lock is refused

**Found** by the chaos run, whose task opened a lock for its worker's GPU with `"wb"`. An independent tester judged that to be right code.

**Cause.** A file that a lost run had emptied must be [written again](begun-files.md) by the next. One that picks another lock leaves it alone, just as one does that skips a result for its date.

**Fix.** A file that was empty before and is empty still is excused, if the rerun never looks at it. Excusing every empty file would have passed a stamp that was opened before its work was done, but we now see the look that such a rerun takes.

**What remains.** A log for each worker, opened with `w` over an old one, is still named in an error. Its old text is gone and its new text is cut short, so it is a half-written file like any other. Excusing all that a rerun does not meet would pass a result that it skips for another reason, such as a row in a database.

**Test.** `test_a_rerun_may_take_another_lock`, in `tests/faults/test_begun_files.py`.
