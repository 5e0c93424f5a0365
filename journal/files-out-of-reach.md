# Files out of reach

**The problem.** After [mounts were compared](declared-folders.md), a task could still take a file that it cannot reach for a missing one (T91), in seven ways. Each was a look that nothing judged, or a place that nobody knew to be lacking.

**The rules.**

1. Each look is judged by one of two parties. A hook judges Python's, and marks the call. The recorder judges whatever is not marked.
2. A place that may be lacking is judged as it is used, against the names that the script has there.
3. Where nothing can be traced, a miss is made impossible, or a user's own code is not run.

## Which calls stop

| Option | Outcome |
|---|---|
| Stop the opens that come from another address than the executor's C library | That was the old rule. Compiled code in the executor, and a task's forks, call from the same address |
| Stop those without `O_CLOEXEC`, which Python always gives | Rust, Go and `fopen(path, "re")` give it too |
| Stop every open | It taxes each chunk that Python reads |
| Mark Python's with `O_NOCTTY` or `O_DSYNC` | Programs give the first, and the second reaches the file system, which may object |
| Mark them with `0x20` (chosen) | The kernel keeps that bit for itself and clears it. Code that is not marked is stopped, so a hook that is passed by costs only time |
| Cover refused folders with FUSE, which sees each refusal | Not built. It needs user namespaces and `/dev/fuse`, and so a second rule for other machines |

Tests of paths stop only once a place is lacking. At first all of them did, and each hook's own `realpath` stopped at every part of its path: importing a test's module made over 130,000 stops. Python's tests are now marked too, by a folder's descriptor that cannot exist, which the kernel ignores for an absolute path.

These are from one task of own code on a confined worker, in two alternating runs on four cores of a busy machine. Each call was made 2,000 times.

| | Before | After | After, with a place lacking |
|---|---|---|---|
| Python's `open`, µs | 10, 14 | 12, 15 | 195, 216 |
| Python's `stat`, µs | 2, 3 | 3, 3 | 37, 39 |
| C's `open`, µs | 2, 4 | 93, 102 | 94, 102 |
| Importing `scipy.stats`, s | 1.26, 1.32 | 1.30, 1.45 | 1.79, 1.84 |

## Which places are lacking

| Place | Known by | Rejected |
|---|---|---|
| A further disk of an NFS 3 server | `mountaddr=` in its options. Only a mount that asked the server's daemon has it: the kernel does not copy it to one that comes on being entered. This is from reading the kernel's source, and no server was tried | Entering each such folder from each worker, which may hang, and must be repeated as the mounts expire |
| The client's disks and NFS exports, and its working and home folders | The graph carries up to 500 names from their tops | Refusing the graph, as for a network's mount: login nodes have disks that no task uses. Asking the script: a detached job has none. Only whether the worker's folder is empty: one stray file hides the lack, and a task may make its own files in a local `/scratch` |
| A mount that has left the worker | Its table of mounts, before any result is believed | Any mount that leaves: on a batch node, other jobs' come and go all day. So it counts if it is a network's, or the client's, or lay in a private mount, which only its own container can change |

A worker that has a mount of its own at the very place of the client's disk is not thought to lack that. Two machines that each have a `/scratch` look just the same.

Other folders on the script's root disk are not named. Nearly every two machines differ in those, so every executor would stop at each open, and libraries' tries for optional software would be refused.

## Where tracing is refused

A call that fails with `EACCES` or `ENOENT` changes nothing: no date, no counter and no event that an unprivileged process can read. A seccomp listener hears of the call, but needs the right to trace in order to read its path, and a signal would make the call fail. So a run that swallowed such an error cannot be told from one that opened nothing, by any party. One can only prevent the error, or refuse both runs.

| Could be missed | Then |
|---|---|
| What confinement refuses, with no analysts | No read is refused but of what is hidden. Every task is an administrator's, who is trusted with everything |
| The same, with analysts | Own code raises, until the operator chooses `--read-only /`. Opening those folders unasked would be a leak |
| What lies beside a shipped module's original | The module gets the original's `__file__`, if the worker can read that |
| A module's folder that the worker lacks, or an empty folder where a mount was meant to be | Own code raises, unless the operator has said which folders tasks need. That and the second row are N250 |
| A client's disk that is not served, or its working or home folder | Only hooks and the words of commands judge it. Refusing would stop most clusters that have a login node |

**An emptied folder** is noticed there as elsewhere. Audit events show what Python removes. While a run has started a program, the witness is lent to it, and if the witness has gone by the run's end, the run is taken to have done that. Nothing tells `gzip` from an outsider's `rm` in that time, and a serial run would succeed after either. Zarr's chunks are never lent. A removal by compiled code fails the job.

**Tests.** `tests/faults/test_unreachable_files.py` and `test_compared_mounts.py`.
