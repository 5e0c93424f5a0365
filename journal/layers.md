# Compiling a layer at a time

An xarray graph of 2 million tasks waited over a minute for its first task, nearly all of it in
Dask's array optimiser: it makes a `Task` for every chunk of every layer, culls them, and fuses their
chains, and we then read them all again. `graph/dask/layers/` does those jobs on integer columns.

The graph is that of `large-graph`, and the driver `python -m benchmarks.parts.layers`, with `--general`
for Dask's optimiser. No profiler was on.

| | first task | to the answer | over the floor | client's memory, beyond the collection |
|---|---|---|---|---|
| A tenth, 4 workers, busy machine: Dask's optimiser | 5.2, 6.1 s | 15.0, 14.5 s | 2.4-2.6x | 0.26 GB |
| ... by layers | 0.58, 0.74 s | 8.0, 7.5 s | 1.2-1.3x | 0.04 GB |
| All, compiled but not run, busy machine: Dask's optimiser | 62 s of processor | | | 2.7 GB |
| ... by layers | 4.1 s of processor | | | 0.43 GB |
| All, 16 workers, quiet machine, by layers | 6.1, 4.3, 4.1 s | 42.6, 38.7, 42.9 s | about 2.5-3.1x | 0.43 GB |

At a tenth, both paths gave the same bytes. At full size the floor, 14-15 s, is ten times that of a
tenth on the busy machine, so that ratio is an estimate; the three answers were the same, but were
not compared with a serial run. The one full run with Dask's optimiser was cut off before it printed.
The gates of 20 s, 4x and 1 GB are met. Of the aims, 5 s is met at the median, and 2x and 300 MB are not.

## The design

- **Dask builds each layer's template.** We ask a `Blockwise` layer for the task whose coordinates
  are symbols. Its keys then say which chunks any task reads, so broadcasting, contraction and
  concatenation are Dask's own, and are not written a second time. The edges are arithmetic on those
  symbols. The template is translated once, or for each task if it is given a slice or a block id.
- **The other layers are scanned as they are.** Reductions and flox make tuples while the collection
  is built. Dask's optimiser turns each into a `Task`; left alone, they are flat calls, which the
  scanner already reads by columns. That was cheap enough that no other layer got a case of its own.
- **It is still a `Scan`**, whose lists make a key or a task when asked. So ordering, errors and the
  search for writers are the same code on both paths.
- **Chains are fused on the edges.** A chain's recipe is its steps' recipes in a row. It fuses more
  than Dask does, which misses some chains depending on the order of its dict: 95,308 tasks against
  109,108 at a tenth of the size. The most values held in a serial run is 38 either way.
- **Slices are merged by Dask.** Where two steps in a row are both slices, those tasks alone are
  made and handed to its `_optimize_slices`, so a load reads what it would have read.
- **Layers are fused by Dask**, with `optimize_blockwise` and `fuse_roots`.

## What falls back

`docs/from-dask.md` has the list. A graph whose tasks must be rewritten is not worth a second
rewriter, so it takes the general path, having paid for at most one quick scan. A store is accepted
only if the planner of Zarr writes, asked in the usual way, wants no edit.

The nightly jobs end in `to_zarr` or contain a rechunk, so these were brought over later. The figures are processor seconds to
compile an anomaly of two variables of 3,000 chunks each, in one run on a busy machine.

| | Before | After | How |
|---|---|---|---|
| Reduced | 0.57 | 0.54 | |
| `to_zarr` | 1.50 | 0.29 | It was read by layers, but each store was made and planned. A layer whose seams lie between Zarr's chunks is now planned as one store |
| `to_zarr(compute=False)` | 1.35 | 0.30 | xarray's `delayed` call made every task while building, which "before" leaves out. It now gets a `Delayed` that keeps the layers |
| A rechunk | 1.51 | 0.38 | A barrier is never fused, and a merge is the first step of its chain |
| `retries` | 1.28 | 0.51 | An annotated step is a task by itself, as on the general path |

Stores that share chunks and netCDF files still take the general path, at 2.3 to 2.6 s.

Two thresholds, each tested on both sides:

- Below 1,000 tasks. Forced, the quick path costs 0.5-0.8 ms more at 7 and 24 tasks, is ahead at 181,
  and takes half the time at 600. Deciding costs nothing that could be measured.
- When less than a 64th of the graph is needed, as in `ds.isel(time=0)`. Our cost follows the whole
  graph and Dask's mostly the part. A search from the outputs stops as soon as it has seen that much.

## `dask-array`

Version 0.7.1 gives the right answer through the general path, on the one program tried: a product
of two anomalies, reduced, with 10,000 chunks a variable. In processor seconds, from one run:

| | build | optimise and compile | recipes | tasks |
|---|---|---|---|---|
| `dask.array`, by layers | 0.39 | 0.26 | 0.42 | 63,334 |
| `dask_array`, materialised | 0.02 | 4.2 | 2.1 | 80,668 |

That trial's script was not kept. `python -m benchmarks.parts.expressions` repeats it on a cluster, with a similar program, and counts the client's
whole processor time in `compute()`: 0.93, 0.86 and 0.70 s for `dask.array`, and 4.61, 3.89 and 4.28 s for `dask_array`. Building takes 0.15 to 0.26 s, and 0.02 s at most.

Its expressions make building free, since even reductions stay symbolic. But we must ask them for
their tasks, so it is slower in all. Reading them directly would need a case for each kind of
expression, in a package that is not yet stable and that xarray does not use by default. It was not built.

## Releases of Dask that we do not know

They go through Dask's own optimiser. At first the [rewrites](exchange-rewrites.md) of rechunks and shuffles had no such check, though they copy Dask's private code as closely.
They now fall back too, except that of a bag's `groupby`, whose original needs one machine's files.

Checking that showed that the newest Dask, 2027.1, was already unknown, so an install without our constraints had lost the quick path without a word. What we copy
differs from 2026.11 only in style, and the compiler's tests, the rewrites' and the fuzzer (30 examples) pass on it. It is now known, and CI runs it. Each monthly release will need the same.

## What went wrong, and what is left

- The fuzzer found that a graph with nothing but blockwise layers, as when `ones` is persisted, broke
  the scanner. Every hand-written test had ended in a finalizer.
- A test took a corner of an array of 10^12 chunks. Dask 2025.4 lists every key before it culls, so
  the test never ended there.
- The largest cost left is the walk in `order/streaming.py`, at about a quarter of the time, and the
  peak of memory is there too. Recipes take 10-13 µs a task, while the graph runs.
- An independent search found no wrong answer, with the quick path forced, on a cluster: about 1,100 random runs of
  slices, and 80 programs aimed at block ids, literals like keys, aliases, mutation and stores (unaligned, strided,
  sharded, in place, by two paths). It found one needless error. Dask's graph for a sum on joined empty arrays
  lacks a chunk, which now sends it down the general path.
