# J96: values that reached no disk were reported done

**Found by:** An independent tester.

**How it showed.** On a state disk of 80 MB, a `persist` of 100 MB of the client's data returned, and failed at a clean restart though its workers lived. A detached job whose results fitted on no disk was called done, and lost them at a drain.

**Cause.** A restart failed every graph whose recipes it lacked, even one that needed none. And a job counted as done once it had been announced, which it must be if it is to be collected.

**Fix.** Such a graph keeps the values that it has reported. They can be read, copied and drained, since none of that needs its preamble, as had been thought. It fails, naming the disk, only when a task must run. Among futures only those calls fail.

A job whose results are on no disk shows as running, and `Job.wait` raises and says why, until they are saved. `result` still collects them with its warning, since that is the only way left to save them.

Refusing such a `persist` was weighed: it would have stopped programs that work. A `wait` that blocked could have done so for ever.

**Cost.** `wait` on such a job raises where it warned.

**Test.** `tests/bugs/operating/unsaved_values_are_reported_done.py`, also with `--results`, `tests/faults/test_unsaved_values.py`, and `test_with_no_room_it_says_so_and_saves_them_later`.
