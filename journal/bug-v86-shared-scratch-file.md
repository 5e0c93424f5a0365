# V86: a scratch file that is named by a module's random id is shared (partly open)

**Found by:** An independent tester, in the fix for V69.

**How it showed.** A module had `NAMELIST = f"namelist-{RUN_ID}.txt"`, with an id from `uuid4()`. Tasks wrote that file and read it back, and got each other's contents.

**Cause.** [Tasks now have the script's values](modules-as-the-script-has-them.md), so all executors have one name, as threads would. Before, each drew its own.

**Fix.** A path that rests on a random id or the time gets each process's own file name, if one call of the analyst's modules both writes and reads it, or gives it to a program (`module_memos.scratch_files`). Outputs keep the script's name. For any other path that holds such an id, a task raises if the file is no longer what it wrote, when it reads it or after its program has (`executor/shared_names.py`).

| Option | Why not |
|---|---|
| Leave every random id alone | One run's outputs are scattered over a folder for each executor, silently |
| Lock the path until the task ends | A paused worker would hold up the rest, and on NFS it collides with HDF5's lock |
| Refuse the second task to write a path | Refuses tasks that take turns, and harmless status files |

**Still open** where the path is made inside a function and a program writes the file: nothing shows what it should hold. So it is for a binary file of an unknown kind, which the task's own C code may have changed. The check also misses another task's write that lands between this one's and the look just after it.

**Test.** `test_a_scratch_file_with_a_random_name_is_each_processs_own` and `test_a_task_raises_if_another_process_wrote_over_its_scratch_file`, whose case with a program as the writer is expected to fail.

**Cost.** Up to 64 kB of each file under such a name is read back as it is closed.
