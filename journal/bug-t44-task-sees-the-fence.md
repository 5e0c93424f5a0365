# T44: a task that follows a write sees the fence

**Found by:** An independent tester.

**How it showed.** It counted five entries for four files. If it renamed the folder, the fence stayed in the published data.

**Cause.** A fence is a folder beside the files, and lasts as long as its graph.

**Fix.** The client follows such a rename, and removes the fence where it is now. And in an executor, `os.listdir` and `os.scandir` leave out the running graph's fence, and so do `pathlib`, `glob`, `shutil` and fsspec (`recipes/unlisted.py`). `os.rmdir` removes a folder that has nothing else, since an independent tester showed that it then failed (`emptied_folder_cannot_be_removed.py`).

**Other programs.** The client finds the tasks that depend on every write through a fence (`writes/followers.py`). At first such a task removed the fence only before it started a program. A write that is repeated after that, for a lost value, passes if its file is unchanged and fails otherwise. We also tried putting each fence one folder up. A task that listed a Zarr store then saw it there, and any place on the same disk is in some folder.

**In the client.** The graph's files are put in order after the client's last write, and no longer after its last task. So a later task that raises leaves the new file, as it does serially.

**Not done.** A program that runs in the client between two of the client's writes still sees the fence.

**Test.** In `tests/client/test_changed_targets.py`: `test_a_folder_that_a_task_renames_keeps_no_fence`. `test_a_task_lists_no_fence_of_its_graph_and_may_remove_the_folder` is there too, and `test_a_program_that_a_task_runs_lists_no_fence` with the two after it. The tester's script is `tests/bugs/client/later_task_sees_the_fence.py`.

**Cost.** A `stat` for each listing in a graph that writes. A walk over the tasks that come after writes, when a graph is compiled.

## T88: programs and compiled code

A program that counted or copied what it found, and compiled code, saw the fence in silence. That has three parts, which end differently.

### After the folder's last write: fixed

Compiled code cannot be seen coming, so a follower now removes the fence before it starts, whatever it is going to do. That is skipped if a graph's only followers are the writers' own last tasks, such as xarray's `_finalize_store`.
Large array graphs had found no followers at all, so even programs saw their fences. They now take the ordinary compiler if they have any. A cap of 20,000 stretches of followers, beyond which none was told, has gone too.

The first try did this in every graph, and failed two fault tests. With `return_stored`, or a write that is fused with its reader, a lost value repeated the write, and only *notes* in the fence kept that from undoing a later task's change. So those fences stayed.

| To be rid of the notes | Outcome |
|---|---|
| Keep them on the scheduler | Not built: a synced round trip for each chunk, and no such write while it is away |
| Run those writes at most once | Not built: a death would fail graphs that survive one today |
| **Make the write a task that gives `None`,** which no death repeats | Chosen. Both fault tests pass unchanged, and the notes and the hooks on `subprocess` that lifted fences have gone |

A store with `return_stored` and a reader becomes a write and a read. That also mends remote stores, which had no notes. A repeatable write is lifted out of a fused task, with the work that feeds it.
One that runs at most once stays fused, and its task lifts the fence straight after it. `to_hdf` had never been counted among a fence's writers, so its followers saw the fence too.

| Seconds, three alternate runs on four cores | Before | After |
|---|---|---|
| The mean of 480 MB that is stored and read back | 1.66, 1.29, 1.24 | 1.64, 1.15, 1.40 |
| Twenty saves of one chunk, which Dask fuses with its last step | 1.12, 1.05, 0.99 | 1.20, 1.10, 1.18 |

A write that is nested by hand beside other work, as in `(f, (np.save, ...), "key")`, may be meant to follow it. So it is not lifted out, and now runs at most once.

**An unusual right program that now fails.** It writes data that differs from run to run, has a follower, and uses the same data again afterwards. If a death loses that data once the follower has begun, the rollback cannot rewrite the file, and the graph fails and names it.
So does a write whose report was lost in a power cut of the scheduler, if the follower has changed its file. Followers that start programs had this already.

**Tests.** `test_compiled_code_that_follows_the_writes_lists_no_fence` in `tests/client/test_changed_targets.py`, and `test_a_death_after_a_follower_has_begun_fails_only_a_write_that_changes` in `tests/faults/test_lasting_writes.py`.

### Beside a write: a limit

This is in the guarantees, and is not fixed. An independent tester accepted the argument.

- A system that replaces files whole has temporary ones in sight. With no fault, `find -name '*.partial'` in a task beside `da.store` found 21 in 100 looks on Dask distributed 2026.11. Serially it finds none. To avoid that, no unknown code could run beside a write.
- Nor can the listing be refused. `ls *.nc` and `ls -A` make the same system calls, and the first is ordinary and right in a folder that is being written.

### Before or between writes: two arguments that failed

We argued that it is a limit too. Promise 1 asks that what a graph reads stay as it is, and a system that recomputes lost values lists the folder again after the later write: on Dask distributed, with one worker killed, `ls -A | wc -l` before a write gave 1 for the serial 0.

**The tester rejected that, rightly.** With no fault Dask gives the serial answer. With faults, a system could seal the listing's value, as we do a persisted one.
It is the price of stopping frozen writers and other clusters with nothing but names. To close it, the scheduler must say whether a writer may make its fence again, which gives up turns between clusters meanwhile.

We left it open because of that. Suppose that a graph has no name on the disk between two writes. Another cluster's writer then sees what it would if the graph had ended, and goes ahead. The first graph must overwrite that later call's data, or fail, where today both succeed in order.
The tester rejected this as a limit too: most file systems could keep the claim in an extended attribute. Doing so would change every write that has the user's code before it, and a lazy save's previous file would still need a folder.

A task raises if the output that it captures from a program has the fence's name. That refuses a right program that lists everything and filters it in Python.

These were weighed at the time:

| Rule | Why not |
|---|---|
| Refuse a task during which the folder is listed, by inotify | `ls` and `ls -A` make the same calls. So does Arrow reading a data set, which is ordinary and right |
| Make the fence unreadable, so that `tar` and `rsync` fail | So do `find -name` and `grep -r`, which are right. A count stays silent |
| Move it up while the program runs | It is then in another folder. A frozen task could put it back after its graph had ended |
| Remove it before any follower, and let the next writer make it again | It holds the claim that keeps another cluster's writer out between two writes, and the notes that let a write be repeated |
| Filter `getdents64` with seccomp | Complete where it works, but it needs a supervisor that may write into every executor, and Docker's default forbids the calls for that |
| A fence for each write, and the scheduler's word in place of the graph's | A round trip for each chunk, no writes while the scheduler is away, and no turns between clusters |
| Keep it at the top of the disk | A rename cannot leave a confined task's data folder, or a project's quota. New files would take that folder's group and access list |
| Keep it in an extended attribute | NFS 3 has none, and nothing can be renamed out of one |
| Preload a library that filters `readdir` | It needs a compiler or a binary, and Go's programs, such as `rclone`, do not call it |

### Before or between writes: fixed where a folder has extended attributes

**The rule.** A graph that may have unknown code has no name in a folder until it writes there. That covers its fence, its staging folders, and the fence of a call that waits for it, such as `to_zarr`.
The client swaps each for a *permit* in the folder's attributes, beside the claim, and the first writer makes it again (`recipes/permits.py`).

| Question | Answer, and what was rejected |
|---|---|
| Can a frozen run make a revoked fence again? | No. It makes a draft of a new name, sees the permit, and renames the draft. A revoker removes the permit, the drafts and the fence, in that order. A plain `mkdir` and a check would not do: one late run's folder would let in another that had passed its check |
| Which graphs? | Those whose pickles have unknown code, and those too large to tell before they are sent. Finding the tasks that precede every write would take a walk for each fence, and compiled code cannot be seen coming |
| When does it go again? | After each write, if one of the graph's writes comes after another. Otherwise any task that could see it is beside a write or follows them all. So it *settles*: it takes its claim, uses up its permit, and is as it always was |
| How does another cluster tell that the client lives? | It makes a number odd, and the client makes it even within a second. Touching the attribute every second would make `tar` of that folder fail, with "file changed as we read it" |
| A claim of thousands of names, in ext4's 4 KiB? | It becomes their range and common form. Another cluster's graph takes all such names for claimed. One of the same cluster trusts the scheduler, which has the exact names |
| A worker on NFS 3, and a client on the file server? | The worker asks the scheduler whether its run is current, in place of reading the permit |

Filtering `getdents64` was weighed again, since it would leave the fence alone. But a signal interrupts a call that waits for a seccomp supervisor, and `glob` takes that error for the end of the folder: a new silent wrong answer.

**What failed.** A task that works out a path for itself took a missing fence for a finished graph, and read the target early. Eleven tests caught that.
Only timing 500 chunks showed that the hook on `os.rmdir`, which empties a folder that has just a fence, could empty the fence itself under another writer.
And the first version kept the permit after the fence had settled, so a folder that was emptied midway would have been filled again in part, with no error.
An independent tester found three more. Ranges made one cluster's unrelated graphs wait for each other. A worker of another account made folders that its client could not empty: it now gives them away if it may, and otherwise the client sends a task to remove them. And a copied folder's attributes held up its next writer for 30 s.

**What is weaker.** Each needs machines that disagree on whether one folder has attributes, and lasts until the fence settles.
A client that cannot read them does not see the claim. Its own cluster still orders the turns, but it neither waits for another cluster's graph nor revokes a permit that an absent client has left. A worker that cannot read them does not learn of another cluster's revocation.
With uniform mounts, another cluster waits 30 s for a client that was killed with its children, where the lock told at once.

**What is left.**

- A folder with no attributes, or no room for more, keeps its fence in sight. So does a sticky one, where only its owner could revoke a permit. That is what T88 now means. We argued that a claim which another cluster can see has to be a name there. The tester kept it open, since a sticky or crowded folder does have attributes. The next section tried to close it.
- A save of a single file keeps its draft and the previous file in hidden folders, and an append to Zarr keeps a record in the array. Both are writes that the serial run has under way too: its listing has the half-written file, which we promise never to show. The tester accepted that.
- `cp -a` copies the attributes. The next writer of the same names removes them from the copy, after 30 s if it is of another cluster and machine.

**Tests.** `tests/client/test_concealed_fences.py` compares what `find` and Arrow count with the serial run, for seven writers. `test_a_concealed_fence_never_comes_back_however_its_runs_are_paused` in `tests/graph/test_fences.py` tries 600 orders of three runs' and a revoker's system calls.
The tester froze 34 writers as their fences appeared, and woke them after a newer write. None changed anything.
A chaos run with writers gave 206 right answers under 30 faults. It failed the check of idle slots, by 2.5 s for 2: the scheduler and a worker's own timer stood still together, on a machine that was running other tests.

**Cost.** One more sync for each folder, and five more calls for each write while a fence comes and goes. These are three alternate runs on six cores of a busy machine, with a function of the user's, on ext4. Shared storage has not been timed.

| | Before | After |
|---|---|---|
| One small CSV file, ms | 35, 33, 32 | 38, 42, 44 |
| 500 Zarr chunks of 8 kB, s | 0.99, 1.33, 0.67 | 0.86, 0.92, 0.78 |
| The same, after another write, s | 1.09, 1.35, 0.84 | 1.02, 1.63, 0.93 |

### Folders that can have no permit: built, and rejected

The code and its tests are in the commit "Conceal fences in folders that can have no permit", which the next one reverts. T88 stays open.

**The rule.** Such a folder had no name of ours either. Its fence was *bare*: the permit was the scheduler's word that the run is current, in the same three steps.
Another cluster could not see the claim. So a run that made the fence put the claim in it, and failed if it found that cluster's *traces*: a rival's fence, a claimed file whose `ctime` was after the call, fewer chunks than before, or a replaced folder.
A graph knew its own files by a hash in the last six digits of their `mtime`, which no death or restart could lose. Open clients on one machine still took turns, through a list in `/var/tmp`.

**What held.** Programs and compiled code counted what they would serially, for seven writers on ramfs, thirty graphs in one folder on ext4, and another account's client in a sticky folder. No late run changed anything in 240 orders of system calls, nor did any frozen executor. NFS itself was not tried.

**Why it was rejected.** It made right answers silently wrong, where two clusters write one target and do not share that list. An independent tester reproduced the first two on real clusters.

| Case | Outcome | Could it be mended? |
|---|---|---|
| The later write stores only fill values in the earlier graph's chunks | It leaves no trace. Both succeed, and the earlier one's data prevails | We found no way: see the next table |
| A fence that comes and goes is overtaken midway | Both succeeded, and the array was half of each. Executors walked the chunks only every so often | By a walk for every write, which is quadratic |
| An append from memory passes a `to_zarr` whose own fence is bare. This one is by reading | The earlier graph could rewrite the last chunk, and raise only afterwards | By looking for claims in every array of the store, in each call |

It also refused programs that are right today: a colleague's `chmod -R` during an overwrite, and tasks that log in the SQLite file of their `to_sql`. On NFS 3 that is every folder.
Without Zarr, tables and calls that empty a folder first, it would still have covered plain files, for most of its 470 lines and with T88 still open. We did not keep that.

| To give the later write a trace | Why not |
|---|---|
| Store its chunks of fill values | Every listing and copy would differ from the serial one, which is this bug again |
| Heed the folder's own time | Any other region's writer changes it, and so do new attributes |
| Stamp the time of the array's metadata | A time cannot hold every writer's box. Without boxes, it refuses clusters that fill separate tiles, some of them empty. Only the owner can set it |
| Have the earlier client lock a range of that file | It reaches other machines on NFS 3, but a detached job has no client |
| Flag that file, so that a later writer leaves a note with its box | Not built, and the best lead. The note is in sight only beside another graph's write. But only the owner can set the flag, and a dead graph's would leave notes for ever |

One shared attribute would not do for a crowded folder either. Attributes have no compare-and-swap, so a frozen client could write a revoked permit back, and it would still fill up.
Nor would a permit in a sticky folder that the client owns, since another account's rival could not revoke it.

**For another try.** The permit also shows that a worker has the client's folder. Without it, a worker would write in its own `/tmp` or an empty mount point, so that commit compares inodes and machines.

**What was kept.** One of its tests showed an older hole, in any folder. Once one of Zarr's threads had raised for a lost turn and ended the call, another that started late wrote with no fence. It is now refused too: `test_a_thread_that_outlives_a_call_that_lost_its_turn_writes_nothing` in `tests/faults/test_turns.py`.

**Its cost** was two round trips to the scheduler each time that a fence was made, and a listing for each write while it came and went. These are three alternate runs on five cores of a busy machine, in a sticky folder on tmpfs.

| | In sight | Bare |
|---|---|---|
| One small CSV file, ms | 30, 25, 25 | 26, 27, 36 |
| 500 Zarr chunks of 8 kB, s | 0.69, 0.43, 0.64 | 0.57, 0.42, 0.85 |
| The same, after another write, s | 0.83, 0.66, 0.83 | 1.07, 0.76, 1.27 |
| 2,000 text files, s | 1.40, 1.02, 1.51 | 1.54, 1.28, 1.73 |
| The same, after another write, s | 2.28, 1.63, 2.23 | 3.21, 3.15, 3.36 |

On ext4, runs of one version differed twofold, and the worst pair was 2.4 s and 5.7 s for the last row.

### After a writer is lost, and in sticky folders

Both are [partly fixed](bug-t88-lost-drafts-and-sticky-folders.md).
