# Confining tasks

With TLS, separate accounts and their own cluster file, an analyst could still read the worker's
credentials, overwrite another's persisted chunks through `/proc/PID/fd`, patch an executor so that
code ran in another's client, and forge a log that ran code in the administrator's `tidegraph why`.
Each is now a test. Those in `tests/cli/test_cli_confinement.py` that confinement alone stops also
run with `--no-confine`, where they must succeed.

## Which mechanism

| Option | Why, or why not |
|---|---|
| A Unix user for each analyst | The only one that also separates their files. It needs root on every node, which a lab's Slurm jobs do not have. Not built. |
| bubblewrap | A program to install, and it must `exec`, which would lose the libraries that executors inherit from their fork server. Not built. |
| Landlock alone | It needs no privileges and stops tracing, `/proc` and signals. But its rules for paths only allow. Leaving `cluster.json` out of a folder means that tasks can no longer make files in it, or in any folder above, and the first thing anyone does is run everything in one folder. |
| **A mount namespace for paths, Landlock for processes** | Every other file is as it was. Where user namespaces are forbidden, Landlock takes over the paths that it can protect without freezing the working or temporary folder. |

Seccomp closes two holes that both leave: `prlimit` on another process of the same user can kill
it, and `TIOCSTI` types into the operator's terminal.

A worker that lacks one of these runs anyway, and says so. Refusing would shut out every kernel
before 6.12, which is most clusters.

Mounts brought three problems of their own:

- **A mount belongs to a name, and goes when another file is renamed over it.** A restarted scheduler
  would have uncovered its file. So that one file is now written in place, which is not atomic, and
  everything else that the scheduler keeps moved into one hidden folder.
- **A task could rename the folder above a secret,** and the next executor would hide the wrong
  thing. `mounts.py` says how those folders are pinned.
- **A file issued after an executor started is not hidden from it,** and `up` followed by `user add`
  is the usual order. Issuing now has workers replace their executors. A task that is already
  running, or a process left behind, can still read the new file.

Confining adds about 5 ms to a client's first task on a worker: from 8.2 to 12.4 ms at best, and from
19.3 to 25.2 ms in the median of 100 (`python -m benchmarks.parts.worker_costs confinement`, at a
load of 140 on 32 cores).

## Handing values over

Executors used to open segments through the worker's `/proc/PID/fd`, which is the very thing that
had to stop. Descriptors now travel over the socket, 64 at most with a message, and the executor asks
for the rest. Spares are sent only to an executor that has needed one.

Sealing each value against writes would have been simplest, but a seal is for ever, so pages could
never be reused. `shared-memory.md` has that cost: 1.5 to 2 times for a chain of array operations.
A read-only descriptor is not enough by itself either, since its holder can open it again for
writing through `/proc/self/fd`. So what protects others is that **a segment is only ever used for
one client**. With that rule taken out, `test_pages_that_a_task_kept_hold_of_are_never_used_for_another`
reads another analyst's value.

Reading the worker's side as an attacker would found more that confinement does not touch. A task
could truncate its journal or a segment, and kill the worker with SIGBUS; both are now sealed
against shrinking, and holes are punched instead. And it could report a result that named any of
the worker's descriptors, or an absurd size; rows are now checked.

`python -m benchmarks.parts.worker_costs tiny chunks`, twice each, with both versions running at
once at a load of 65 to 140:

| | Through `/proc` | Descriptors, and checked rows |
|---|---|---|
| A batch of one tiny task, µs of processor time | 50, 55 | 69, 65 |
| Batches of 16, µs of processor time a task | 8.0, 7.6 | 6.7, 7.2 |
| `x + 1` on 1 MB, ms | 0.59, 0.47 | 0.62, 0.52 |
| on 10 MB | 5.6, 6.0 | 6.0, 4.5 |
| on 100 MB | 75, 54 | 65, 67 |

So a batch costs 10 to 19 µs more, and the rest is within that machine's noise.
