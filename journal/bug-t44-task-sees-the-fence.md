# T44: a task that follows a write sees the fence

**Found by:** An independent tester.

**How it showed.** It counted five entries for four files. If it renamed the folder, the fence stayed in the published data.

**Cause.** A fence is a folder beside the files, and lasts as long as its graph.

**Fix.** The client follows such a rename, and removes the fence where it is now. And in an executor, `os.listdir` and `os.scandir` leave out the running graph's fence, and so do `pathlib`, `glob`, `shutil` and fsspec (`recipes/unlisted.py`). `os.rmdir` removes a folder that has nothing else, since an independent tester showed that it then failed (`emptied_folder_cannot_be_removed.py`).

**Other programs.** The client finds the tasks that depend on every write through a fence (`writes/followers.py`). Such a task removes the fence before it starts a program. A write that is repeated after that, for a lost value, passes if its file is unchanged and fails otherwise. Removing it for every follower would have replaced `unlisted.py`, but the fence's notes are what lets a graph outlive a death after a task has moved its files. We also tried putting each fence one folder up. A task that listed a Zarr store then saw it there, and any place on the same disk is in some folder.

**A limit.** A program that runs beside the folder's writes sees the fence, which they need. What it lists has no one serial answer either.

Nor can a listing by compiled code be seen coming.

**In the client.** The graph's files are put in order after the client's last write, and no longer after its last task. So a later task that raises leaves the new file, as it does serially.

**Not done.** A program that runs in the client between two of the client's writes still sees the fence.

**Test.** In `tests/client/test_changed_targets.py`: `test_a_folder_that_a_task_renames_keeps_no_fence`. `test_a_task_lists_no_fence_of_its_graph_and_may_remove_the_folder` is there too, and `test_a_program_that_a_task_runs_lists_no_fence` with the two after it. The tester's script is `tests/bugs/client/later_task_sees_the_fence.py`.

**Cost.** A `stat` for each listing in a graph that writes. A walk over the tasks that come after writes, when a graph is compiled.

What is left is ours, and is T88 in the known issues. Refusing every program in a graph that has more to write would refuse ordinary right ones.

## T88 is narrowed, and is not closed

A task now raises if the output that it captures from a program has the fence's name, which nothing else has. That refuses a right program that lists everything and filters it in Python.
A program that only counts or copies what it finds, and compiled code, are still silent. These were weighed, and none was built:

| Rule | Why not |
|---|---|
| Refuse a task during which the folder is listed, by inotify | `ls` and `ls -A` make the same calls. So does Arrow reading a data set, which is ordinary and right |
| Make the fence unreadable, so that `tar` and `rsync` fail | So do `find -name` and `grep -r`, which are right. A count stays silent |
| Move it up while the program runs | It is then in another folder. A frozen task could put it back after its graph had ended |
| Remove it before any follower, and let the next writer make it again | It holds the claim that keeps another cluster's writer out between two writes, and the notes that let a write be repeated |
| Filter `getdents64` with seccomp | Complete where it works, but it needs a supervisor that may write into every executor, and Docker's default forbids the calls for that |

It is not a limit of every parallel system: Dask keeps no fence, and lists as a serial run does. It is the price of stopping frozen writers and other clusters with nothing but names.
The way to close it is a fence that lasts for one write, with claims and notes kept by the scheduler, which gives up turns between clusters.
