# Running Dask's own tests, and what they changed

The array and bag suites were rerouted at two levels: the named schedulers, so that `assert_eq`'s
`persist(scheduler="sync")` really persists on the cluster, and `get_async`, for tests that call a
local scheduler directly. The first run failed 69 tests that pass locally. None was a wrong number.

| Cause | Tests | Outcome |
|---|---|---|
| A `delayed` call returns a generator, as in `read_text` | 22 | Fixed |
| `to_zarr(mode="w")`, which takes a lock | 3 | Fixed |
| A ufunc from `frompyfunc` | 1 | Fixed |
| Need the test's process, or one machine | 43 | Listed in `tests/compat/known_failures.py` |

A later run caught our own rechunk planner building a million tasks where Dask's test allows a
hundred thousand. Its ceiling was halved, which leaves that case to Dask's planner.

## Counts after the scheduler was rebuilt

| Code | Suites | Pass locally | Pass on Tidegraph | Known failures | Others |
|---|---|---|---|---|---|
| c0f9acb7 | All: arrays, bags, and dataframes' shuffles, joins, groupbys and windows | 7,887 of 8,794 | 7,870 | 17 | 0 |
| 12e09c93, with concealed fences | Those that write: `array_core`, `xarray` and bags | 851 of 871 | 836 | 15 | 0 |
| 59d9a2ec, with Dask 2027.1 and Python 3.13 | All | 8,344 of 9,252 | 8,327 | 17 | 0 |

The same 17 fail at e273d4d, so it passed no more. Its other tests were not run again.

## Locks

Refusing every locked store also refused the default `da.store`, while `lock=False` with unaligned
chunks was accepted and could lose writes. Three ways out were weighed; only the last was built.

1. A lock in the scheduler. Its holder can be frozen between reading a Zarr chunk and writing it
   back, be given up, wake, and overwrite its successors.
2. Edges that order the writers of a chunk, or merging them into one task. The same stale write is
   still possible, since the chunk passes through states that are not final.
3. One writer for each chunk. Tasks write the chunks that they cover, and hand their fringes to a
   joining task. Every write is then of final bytes, and harmless to repeat. Aligned stores are
   left as they are.

netCDF could have been written by the client, chunk by chunk. That is slow enough to surprise, and
`compute().to_netcdf()` says the same thing openly, so it is refused.

## Generators

Draining every generator as it is encoded would be simplest. But two readers of one generator race
for its items in a serial run, and here each would get them all. So only a value with one reader is
drained, and the rest fail as unpicklable.

## Traps

Checking one task of each kind let a trap through when tasks with one name held different calls or
targets. Now every task is searched, with a verdict cached for each function and fused subgraph.
Fused routines also carry their steps' keys, so that an error can name the user's task. That took a
climatology's recipes from 163 to 233 bytes a task, and the other graphs' by at most 2. The time
for both was lost in the noise of a heavily shared machine: structure took 5.1-9.5 µs a task before
and 2.7-9.0 after (`python -m benchmarks.parts.compile_costs`, one run each).

## State between tasks

The worry was closures, but those are decoded for each graph, and leak nowhere. Decoding them for
each task would not make an impure function serial; it would only be wrong in another way.

The real leak was classes. Cloudpickle keeps one class for each id in a process, and overwrites its
attributes whenever a copy arrives. A second graph from a notebook thus changed the classes of a
first that was still running, and a result reset the analyst's own class. Each graph now has its own
registry, and values never redefine a class (`values/classes.py`).
