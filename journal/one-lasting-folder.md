# One lasting folder for fences

**The problem.** A fence was a hidden folder beside the files that it guarded, so programs and compiled code counted and copied it (T88).
[Three rounds](bug-t44-task-sees-the-fence.md) of hiding it gave permits in extended attributes, filtered listings, signed drafts and a parser for `cp` and `tar`. Two tests still showed a wrong count, and folders with no attributes had no cure.

**The choice.** Fences, drafts and staging folders lie in one `.tidegraph/`, the *home*, at the top of each folder for data. It lasts, so a serial run lists it too. The hiding has gone.
This was rejected once, since "a rename cannot leave a confined task's data folder, or a project's quota", and "new files would take that folder's group and access list". Each needed an answer.

| Question | Answer | Rejected |
|---|---|---|
| Where is the top? | The nearest home that exists, or else the highest folder that the client may write below every worker's limits. Workers report their mount points and folders for data | The top of the disk: each confined folder is a bind mount, which no rename leaves. Declared folders only: a `LocalCluster` has none |
| Quotas and subvolumes? | The *stand-in* for a folder is made in that folder, and renamed into the home. If that is refused, the next lower top is tried | Comparing devices, which misses project quotas |
| Groups and default lists? | The stand-in has inherited them, and is given the folder's mode and lists | Making it in the home: a user cannot give it a group that they are not in |
| Who may see a draft? | The stand-in lies inside a copy of each folder on the way that keeps somebody out. Names in the home are hashes | Making each private folder a top: every `mkdtemp`, and every folder under a strict umask, would show a home |
| A home's owner could swap what is in it | A stranger's home in a sticky folder is passed over for `.tidegraph-of-UID`. Rivals look in all | |
| A folder that is removed used to take its fence along | The fence notes the folder's number, birth time and handle, and a run renames through a descriptor that it has checked | The number alone: ext4 gives it to the next folder at once |
| Machines may number files differently | A sign counts only if the machine agrees on that sign of the note itself. Workers that do not agree with the client, which may use sshfs, note what they first saw | Refusing every write there |
| A rival who mounts only a part of the disk cannot see the home | Its own home is marked *outermost*, and a graph that finds such a mark below its home fails. From then on both use the nearer one. Workers' own second mounts are tops from the start | Looking for that rival's fence, which may have come and gone |
| No worker has joined yet | The working folder, and each folder in `~`, count as tops. A worker that cannot use the home fails the graph, and leaves a home that it can use | Waiting for a worker, which a cluster that grows on demand would never start |

**What was kept.** A task that follows all of a folder's writes still takes the fence away. That hid it too, but it is also what keeps a repeated write from undoing that task's change.

**What failed.**

- A rival that ousted a paused call removed its whole stand-in, with the draft of its netCDF file. That call then raised a library's error, and not `GraphLost`. A rival now removes only the fence, and whatever is empty.
- `chmod` by a user outside a folder's group clears its set-group-id bit, so workers' files got the workers' group. Such a user's folders are now made with their final mode, by `mkdir` under its own umask.
- The first test of two mounts on one machine ended loudly, where it had been right. Hence the tops from workers' second mounts.
- A worker with only Landlock listed the folders above its hidden paths to find its tops, and stood still on storage that hung. It now names those folders, and the scheduler works out the rest.
- Three fault tests sprang their traps on any call that named the target's folder, and no longer sprang at all.

**What it costs.** A question to the scheduler for each call, a stand-in for each folder, and for each write two looks at the note. These are three alternate runs on four cores of a busy machine, with one worker of three slots. Each is a median, in ms.

| | Before | After |
|---|---|---|
| One small CSV file | 46, 45, 48 | 48, 39, 61 |
| 500 Zarr chunks of 8 kB | 1,319, 1,022, 1,544 | 1,450, 1,450, 2,394 |
| A data set of 60 small variables | 1,733, 1,549, 1,978 | 1,936, 1,954, 1,966 |

So tiny chunks were slower in each pair, by 10% to 55%.
Whoever lists the top itself sees the home, and with `find` its contents. A folder that is only emptied midway needed [a rule of its own](bug-t210-emptied-folder-is-filled-in-part.md). What a dead machine leaves is now out of sight, where nobody trips over it.
Nothing was tried on NFS, Lustre or a disk with project quotas.

**Tests.** `tests/client/test_unseen_fences.py`, `tests/graph/test_homes.py` with other accounts, `tests/faults/test_homes_of_workers.py` and `tests/bugs/test_hidden_folders.py`.
