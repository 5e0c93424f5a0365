# One memfd for each large value, recycled under a file lock

Figures are from a 32-core virtual machine that was running other work (load 8 to 24). Times for
tasks are from `python -m benchmarks.parts.worker_costs chunks`; a range spans three invocations.

## One arena, or a file for each value

An arena needs one descriptor, but the kernel cannot then tell when a value is unused. A task may
keep a mapped input for ever, and a worker on the same machine may hold a value after its maker
has died; freeing that part of an arena would turn their bytes to zeros without a sound. With a
memfd for each value the kernel counts references, so the arena was not built.

The price is descriptors and mappings. Readers map with `mmap` from libc, because Python's keeps a
descriptor for each mapping. Past its budget of descriptors (at most 50,000) a worker keeps further
large values on its heap, and copies them. With a limit of 20,000 files, one worker made 40,000
values of 72 kB and one task read them all, in 15 s.

That run also showed that the worker still had 1.8 GB resident after every value was deleted.
The core would have counted it as overhead for ever, so the store now calls `malloc_trim` when its
heap has shrunk.

## Fresh pages or reused ones

| A chain of `x + 1`, ms a task | Reused segments | Fresh segments |
|---|---|---|
| 1 MB | 0.51-0.57 | 0.78-0.94 |
| 10 MB | 2.8-3.5 | 5.2-6.6 |
| 100 MB | 55-60 | 81-102 |

So released segments are kept, unless they are large enough for [huge pages](huge-pages.md): up to an eighth of the memory limit or 1 GB, counted as in use, and
freed when they have found no use for two ticks of 0.2 s. Each reader holds a shared `flock`, which a
mapping keeps alive after its descriptor is closed, and a segment is reused only by a process that
wins the exclusive lock. A stamp at its start stops a late reader from taking the next value for
the one it wanted.

## Writing a result

| GB/s | `pwrite`, reused | Mapping, reused | `pwrite`, fresh | Mapping, fresh |
|---|---|---|---|---|
| 100 kB | 16.4 | 4.3 | 3.9 | 1.3 |
| 1 MB | 11.9 | 8.3 | 4.3 | 1.9 |
| 10 MB | 8.9 | 8.2 | 3.8 | 1.8 |
| 100 MB | 4.6 | 7.3 | 2.3 | 1.4 |

`pwrite` wins except into a huge reused segment. Commit 52826e4 used a mapping for that case. A
100 MB task took 55 ms with it and 55-60 ms without, which is no gain that we could see, so it was
removed.

## A wrong guess: malloc's thresholds

We expected numpy's temporaries to be mapped and unmapped for every operation, and so raised
`M_MMAP_THRESHOLD` and `M_TRIM_THRESHOLD` in executors (commit b19351a has it).

| ms a task, two invocations | Raised | Left alone |
|---|---|---|
| 1 MB, `x + 1` | 0.53, 0.51 | 0.59, 0.50 |
| 1 MB, five operations | 0.91, 0.85 | 1.08, 0.88 |
| 10 MB, `x + 1` | 3.25, 2.82 | 4.00, 2.83 |
| 10 MB, five operations | 7.00, 7.17 | 6.42, 6.40 |

There is no consistent winner. glibc raises both by itself once a large block has been freed, and
100 MB is over the threshold either way. The setting was removed.
