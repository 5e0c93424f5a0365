# Aiming at promise 1

By a tester who had written none of the system. The code that was new since 608d013 was read, and programs were written to get a
wrong answer from it: against Dask's synchronous scheduler, or for futures against the plain calls. The scripts were for the occasion.
What they found is kept as tests, each of which failed before its fix.

## Found

| Program | What came back | Needs a death | Now |
|---|---|---|---|
| `x = from_zarr(p).persist()`, then overwrite `p`. Likewise after `wait(futures)`, or a finished detached job | Old chunks beside new ones | Yes | An error |
| A task has another program write a slow Zarr store, and computes a slice of it, in a loop | 10 of 12 steps were stale | No | Right |
| A loop persists something made from a large future with `key="load"` | The first step's data, every time | No | Right |
| `delayed(model.fit)(callbacks=[model.stop])`, `submit(run, callback)` with a common global or `nonlocal`, `delayed(f)(a, a)` | Each had its own copy, so a change was lost | No | Right, within limits |
| Tasks fill an `np.memmap`, as in joblib's manual | The file stayed empty | No | An error |
| A task changes a literal matrix that is equal to a persisted one, and at the address that that one had | Both changed | No | Right |
| A job writes a Zarr store, and xarray then appends or overwrites values that are in memory | The job undid the later write | No | Right |
| `t @ a`, for small futures of a matrix and its transpose | Other last bits | No | Right |

## When a value may still be replaced

A lost output that nobody had read was recomputed, and whatever came out was accepted. That suits a random draw. But a recomputation
cannot tell a draw from a file that has changed, and to persist something before overwriting its source is the usual advice.

| Option | Why not |
|---|---|
| Seal only graphs with Dask's own loaders | `submit(np.load, path)` would stay wrong |
| Recompute twice, and call a value random if it differs again | It costs the whole lineage again, and misses a task that is both |
| Seal every call as it ends | `gather(map(train, ...))` would fail on any death, if its results are large and hold a timing |
| **Seal when the user could know that it is done** | Chosen. Only from then can a program safely change the source |

For a persisted or detached graph that is its announcement, whether or not a client is there. For a future it is the first `wait`, `as_completed`,
`status`, `exception` or callback that shows it finished, each of which first asks the scheduler, as `result` did already. **The price** is a round trip
there, and an error where an unseeded result that was done but unread used to be drawn again.

## What a call's literals have in common

Literals are pickled one by one, so that each is sent once. Pickling every task whole would repeat each function and model for every task. So
`graph/recipes/entangled.py` finds which literals of a call meet, and only those are pickled together. Cloudpickle also
gave each function its own closure cells, even within one pickle.

At first it searched 256 objects of each literal, and missed the rest silently. Now it pickles each to nowhere, once, without its arrays' elements, and reads the pickler's memo.
It also missed the arguments of `map_blocks`, which Dask hands to a fused task from outside, or makes nodes of the graph if they are large. A fused task whose
arguments meet the literals of its steps is now written as one call. A group must repeat its members for each task, except large arrays. Past 64 MiB that used to stop, with a warning. Past 256 MiB it is now an error.
**The price** is that a program which only reads the common object is refused too, and that a call with several fresh objects takes longer to write.

## Closed afterwards

Each has a test that failed before.

- `map` and `scatter` drew all their items before encoding any, so a generator that refilled one buffer gave the last for all. Each is now encoded as it is drawn.
- A future was confused with a task of the same key. That graph is refused. A key that equalled no text would have made it right, but would break `table[future.key]`.
- Dask's `getter` was read ahead even if a user's function in the same task had just made its array or its index, and changed the store. It did give stale chunks. Now all its arguments must be literals.

## Tried, and right

- Futures in 16 places within collections: 13 gave the value, and 3 an error. Keys that equal a column's name, values that look like tasks, classes that change between calls,
  and arguments that change after `submit`, or between two calls of one `joblib.Parallel`.
- Twenty of numbagg's kernels in one executor, where cached code with equal symbols might have been confused.
- 223 generated joins, shuffles and groupbys, with integers at the edges of every width, against a process that never had a client.
- After the first fixes: eleven uses of `to_zarr(compute=False)` at over 1,000 tasks, with appends, shards, regions that share a chunk and writes in place; annotated rechunks and futures in
  graphs that are compiled by layers; 48 kinds of Zarr array read a whole chunk at a time, where only the stride of an axis of one element differed; and a single CSV file across four kills.
- The ten reproductions that began this work. Nine give the serial answer, one of them with an import renamed. The tenth waits for a CSV file to grow in place, which none now does, so those four kills stand for it.
- For 100 s, futures read files that were overwritten as each was seen done, across 38 kills and 9 restarts of a scheduler without state. 10,295 results were right, 1,225 were errors, and none was wrong.
- `make fuzz SEED=911 EXAMPLES=150` found no wrong answer, and failed twice. `x[[2, 0, 2], None]` raised another error than Dask's own, so indexing that adds an axis is now left to Dask.
  The other is the fuzzer's mistake, and **is not mended**: an unnamed `DataArray` takes its name from a `Delayed`'s random key, which two processes draw differently.
- Huge pages, reused pages and inner values were only read. Each writer of a segment fills it in order, which `prefault` relies on.

## Left

- A few kinds of sharing are not followed, and still part silently: [the guarantees](../docs/guarantees.md#1-never-silently-wrong) list them. Following views would
  refuse `f(matrix, matrix[i])` over many rows, and following classes would join any two instances of a dataclass.
- `delayed(future)` and another `Delayed` of the same name are merged by Dask before a scheduler sees them.
