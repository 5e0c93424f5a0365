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

**With nothing declared.** To delete the search and no more would have made right programs silently wrong: compiled code that lists a path which its task names was moved by it.
So a worker that lacks what most others have now starts *no* task that can start elsewhere. That needs no search, and covers paths from files, scripts and compiled code too. A task that cannot move starts there, and is judged as before.
The price is the one for which this was rejected before: a node with a `/scratch` of its own, or without the home folders, does only what no other can. It is shown as blind, and `--shared` ends the guessing.

| Also weighed | Why not |
|---|---|
| Fail the tasks that cannot move | It would refuse every task of such a GPU node, most of which never touch the folder |
| Take `/etc/fstab` as a declaration | A worker would be stuck for a mount that no task uses |
| The scheduler or the client as a witness | A laptop has folders of the same names, and the scheduler must not look at paths that tasks name |

**What stays.** The words of a command are still read as it starts. That is also how a task fails whose program was refused a folder by confinement, and without it those would be silent. `recipes/texts.py` keeps only what a retry needs, to find which outputs are still due.

**What is not closed.** With no declaration and no witness, an empty mount point cannot be told from an empty folder. Nor is compiled code seen in a task that cannot move.
A mount that goes and comes back, with the same number, before its worker has been scheduled once is missed. NFS and automounters were not tried: the tests use bind mounts and tmpfs, and a table of an automounter's.

**Tests.** `tests/faults/test_shared_folders.py` and `test_foreseen_mounts.py`.
