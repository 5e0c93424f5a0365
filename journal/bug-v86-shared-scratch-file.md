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

**Second fix.** That check missed a binary file of an unknown kind and anything that a program wrote, and it refused programs that af1c33f2 ran. So a machine's runs now take turns at such a path, from their first write to their end (`executor/scratch_turns.py`). The locks are ranges of `/dev/null`, which answers the objection about HDF5, and works before the file exists. A wait for one holder ends after 2 minutes, which answers the other. The waiter then goes on, and each of the two raises if it reads the file back. A program's argument may be only an input, so one that stays unchanged is awaited for 10 s, and after that run not at all. Names such as `status` or `log` take no turn.

| Option | Why not |
|---|---|
| Rename the file while the task runs | Its name reaches programs through namelists, and the script through results |
| Wait for as long as the holder is awake | The holder may be waiting for a lock of the analyst's that the waiter has |
| Mark the file with its writer, in an extended attribute | NFS 3 has none, a program may replace the file, and outputs would keep the mark |

**Still open** between machines or containers that share the folder, where only the first check applies, for a task that holds a file lock or read the file first, and for a file that only C code writes or whose program does not name it. Two ways across machines were weighed, and not built. A lock on the shared disk would hold up each rerun of a dead machine's tasks until NFS gave that lock up. The scheduler's claims for random draws tell who was first, but not who is still running, so they would refuse tasks that merely follow each other.

**Test.** `test_a_scratch_file_with_a_random_name_is_each_processs_own`, `test_tasks_take_turns_at_a_scratch_file_or_raise`, and `test_a_task_raises_if_another_process_wrote_over_its_scratch_file`, whose case with a program as the writer is expected to fail.

**Cost.** Up to 64 kB of each file under such a name is read back as it is closed. Tasks that write the same such path run one at a time on each machine from then on.
