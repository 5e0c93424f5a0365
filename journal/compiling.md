# Compiling a graph on the client

Nothing runs until the structure is whole, so compiling is on the serial path of every graph. At
200,000 tasks a second there are 5 µs a task for everything, and `dask.order` alone takes 21-58.

Figures are µs a task from `python -m benchmarks.parts.compile_costs`, on a 32-core machine that was
shared with other work (load about 15). Plain graphs are medians of three; the rest are one run.

## Plain graphs

`scan.py` parses flat calls itself, into a few flat lists, and hands anything else to Dask's own
conversion. A test compares 600 random graphs of both sorts with Dask's local scheduler. A recipe
is then a slice of one list, marshalled.

| 100,000 tasks | to the end of the structure | recipes |
|---|---|---|
| tree | 1.36 | 0.63 |
| stencil | 1.93 | 1.08 |
| shuffle | 1.44 | 0.60 |
| random | 4.35 | 1.00 |

The random graph misses the aim of 2 µs. It needs a second depth-first pass and the walk described
in `task-order.md`; on a similar graph those took 0.4 and 1.3 µs.

On similar shapes under a load of 25-30, the structure went from 1.45, 1.93 and 1.61 at 100,000
tasks to 1.33, 2.80 and 2.33 at two million. The growth is in key lookups and the depth-first pass,
presumably from cache misses. A one-task graph takes about 100 µs, with numpy's calls included.

## Dask's collections

| | tasks | structure | with Dask's part | recipes | in 4 forks | a pickle a task |
|---|---|---|---|---|---|---|
| mean | 8,002 | 2.0 | 27 | 6.9 (111 B) | 6.9 | 60 (662 B) |
| quadratic means | 36,006 | 3.8 | 26 | 6.0 (81 B) | 4.7 | 43 (510 B) |
| pairwise means | 50,008 | 3.7 | 29 | 6.7 (91 B) | 3.7 | 44 (491 B) |
| climatology | 11,010 | 5.9 | 53 | 22.4 (163 B) | 13.6 | 102 (1,392 B) |
| anomaly | 44,287 | 5.4 | 25 | 18.3 (180 B) | 7.3 | 45 (485 B) |

**Translating Dask's tasks into expressions won** over pickling each: 2.5 to 9 times faster and 3 to
9 times smaller. A blockwise layer's fused subgraph is a template, sent once. It also spares the
executor the `dask.order` call that Dask makes inside every fused task.

**Forking lost.** The column is a ceiling, as the children neither agree on blobs nor send anything
back, and it gains at most 2.5 times on work that already overlaps with the graph running. The
client has an I/O thread, which makes a fork unsafe. Both losers were measured by
`benchmarks/compile_costs.py` as it is in 86ac25e, and have since been removed.

**The collector was a surprise.** Most of the time is Dask materialising and fusing its layers, and
30-45% of that went on collections. Pausing the collector took three array graphs from 27-39 to 19,
49-62 to 34, and 61-68 to 36-42 (two runs each, load about 30). Some of it is only put off until
the tasks are running. What remains is Dask's. Skipping its linear fusion would save 3-16 more, but
each unfused step would then serialise a chunk.

## Smaller decisions

- Fusion leaves an alias for each task that it renames. Aliases are resolved and never run.
- Every load from an opened file reads one small handle, which would hide that they are roots. A
  small literal with eight or more readers is sent to them as a shared object instead.
- Only what cannot change is kept decoded between tasks. A Zarr handle costs about 100 µs to decode
  for each task, and one of flox's partials about 200. That is the price of letting a task mutate
  its arguments. A function's globals and closure are kept, like those of a module.
- Fusion drops annotations, so an annotated graph gets blockwise fusion only. Dataframe expressions
  have no annotations at all; `at_most_once(function)` works there too.
- A handle to persisted data is a reference to a key that names the data. Dask drops a reference
  to a task's own key, and can fuse a literal into its reader, but it leaves an unknown key alone.
