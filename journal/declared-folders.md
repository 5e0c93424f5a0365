# Declared shared folders

**The problem.** A missing mount looks empty (T91). We [searched tasks' pickles and code](blind-workers.md) for paths on mounts that other workers had. That missed paths from files, and could do nothing for a worker that was alone or in the majority.

**The rule.** The scheduler's `--shared` names the folders that every worker must have, and one that lacks any takes no task. Nothing is asked of the task.

| Question | Answer | Rejected |
|---|---|---|
| How does a worker know a folder from its mount point? | A mark that `tidegraph share` has made, or it is itself a network's mount and is not empty, which suits read-only archives | `.tidegraph/` itself, or a mark that the scheduler makes: a machine that lacks the mount would make them in the mount point. Being non-empty: stray files |
| How does it take no task? | It is paused, as when its executors hang. No core changed, and the simulator already runs that | Not joining: nobody could say why, and it could not keep its data |
| A mount that goes while tasks run? | The worker polls `/proc/self/mountinfo` before each batch, and before it believes a result. If the mounts over a folder have changed, its runs count as crashed | Any change at all: containers' mounts come and go all day. Holding the folder open, which blocks `umount`. Joining anew, which would risk every worker's data at once |
| An automounter's? | They do not count, since they come back when wanted | |
| A server that withdraws a folder? | A thread looks every 2 s. A look that hangs pauses only a worker that has yet to find the folder | |

**With nothing declared,** the search stayed at first, and so did T91. We meant to delete it, and found no rule without it that is no worse for such a cluster.

| In place of the search | Outcome |
|---|---|
| Nothing | Compiled code that lists a path which its task names is moved today, and would find it empty in silence. Other own code would fail where it is right |
| A worker that lacks what most others have starts no task that can move | Built, in "Pause a worker that lacks a declared shared folder". It was right for paths from files, scripts and compiled code too, in 230 fewer lines. But of two healthy workers, each with a tmpfs of its own for spilling, one went idle, and a job that fits failed for want of room. A node with its own `/scratch` would idle likewise. Taken out |
| Fail the tasks that cannot move | It would refuse every task of such a node, most of which never touch the folder |
| Take `/etc/fstab` as a declaration | A worker would be stuck for a mount that no task uses |
| The client as a witness, for a mount that every worker lacks | Not built. A login node has the home folders, and cloud workers do not. Any library that resolves a path in `~` would then fail every task of a cluster that is right today |
| The scheduler as a witness | The same, and it must not look at paths that tasks name |

**So such a cluster now compares mounts, and refuses where they differ** (`graph/views.py`). That gives up being no worse: a cluster whose machines rightly differ must say which folders matter, or that none does. One whose machines agree needs nothing, and the search has gone from executors.

| Question | Answer | Rejected |
|---|---|---|
| Who is a witness? | Any other worker, and the lacking one is paused | Only a majority: a task may need what most have lost |
| And the client? | Its graph carries its mounts, and raises on a worker that lacks one. So what tasks find empty, a serial run finds empty too | Pausing for it: one laptop could stop everybody's work. Asking at submission: workers may join later |
| Runs under way when a witness joins? | They finish and are believed, like those that ended a moment sooner | Failing them: one odd node would cost every `at_most_once` task |
| Local disks? | They count only under one kernel, between namespaces. Of two workers that differ by a `tmpfs`, the one that has it lacks. One at `--spill-dir` does not count | Pausing both, which leaves nobody |
| Mounts that come on demand? | Those below an automounter, and an NFS server's further disks at their own paths, do not count | |
| `/etc/fstab`? | As before, a task raises if it uses such a folder | Pausing a single machine for a stale entry |
| Every cluster must declare? | No | It breaks every start script, and most have nothing to fear |

At first the comparison missed an NFS 3 server's further disk, a disk that left the only worker's container during a run, and the client's own disks. [Those came later](files-out-of-reach.md).
A retry still reads the paths of unfinished writes from their pickles, in the client. A miss there only refuses the retry.

**Limits of the rule.** A mount that goes and comes back, with the same number, before its worker has been scheduled once is missed. NFS and automounters were not tried: the tests use bind mounts and tmpfs, and a table of an automounter's.

**Tests.** `tests/faults/test_shared_folders.py`, and with nothing declared `test_compared_mounts.py`.
