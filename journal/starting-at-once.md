# Starting a large graph at once

At full size the night's largest job, an anomaly of 16,101 chunks, ran nothing for a minute. The plan was to have the
scheduler take a graph in parts. Timing each stage first showed that the client was the whole cost, and that most of it
could go. **Parts were not built.**

The machine was shared (load 40 to 140 on 32 cores), and the same code varied by up to 1.5x. Clusters had four workers on four
cores, with tiny maps in the real number of chunks. *Eddy* is the graph of `large-graph` with 64,000 chunks: 1.77 million tasks.

## The outcome

Seconds. The later columns count from `submit`. e273d4d ran once.

| | Building | First task | Last recipe | Client's peak, GB |
|---|---|---|---|---|
| The night's anomaly, e273d4d | 15.6 | 8.2 | 19.2 | 1.24 |
| ... now | 1.1, 1.2 | 1.4, 2.1 | 3.3, 4.1 | 0.57 |
| The night's largest overlap, e273d4d | 0.25 | 3.7 | 8.0 | 0.52 |
| ... now | 0.12, 0.12 | 0.47, 0.39 | 0.75, 0.74 | 0.30 |
| Eddy, e273d4d | 15.3 | 8.0 | 51 | 1.71 |
| ... now | 1.6, 2.0, 1.6 | 1.8, 2.7, 2.6 | 10, 12, 10 | 1.09 |

The other eight of the night's ten largest jobs compile in 0.4 s or less. All ten have the same tasks, edges and order as
before tables, and eddy's answer has e273d4d's bytes. Upload and intake add 0.03 to 0.35 s before the first task, and a `status`
meanwhile never took over 56 ms. So the scheduler was left alone.

| `(a - a.sum("lon")).sum("time")`, rightly answered | Building | First task | Last recipe | All | Client's peak, GB | Slowest `status` |
|---|---|---|---|---|---|---|
| 2 million tasks | 0.5 | 2.1 | 6.8 | 41 | 0.97 | 36 ms |
| 10 million | 1.7 | 10.5 | 36 | 211 | 3.6 | 88 ms |

**Two aims were missed.**

- Eddy took 168 s in all against 211, which is 0.8x and not 0.4x. Four cores are full of workers and executors, and the
  client's part is over in 10 s. It was not timed on more cores, where e273d4d's 51 s of recipes would be the limit.
- The anomaly at five times its size, 2 million tasks, starts after 7.4 s. Its second pass joins everything, so it gets the whole walk,
  with each day's piece still a node.

## What each change gained

Processor seconds on the client alone, one run each, in the order made.

| | Anomaly: build | compile | recipes | Eddy: build | compile | recipes |
|---|---|---|---|---|---|---|
| With recipes by columns, and a groupby's tasks copied | 5.8 | 4.4 | 5.2 | 13.6 | 8.5 | 17.1 |
| Tables | 1.2 | 2.4 | 1.4 | 6.3 | 8.2 | 11.8 |
| The shorter walks, and one of each of flox's partials | 0.9 | 1.4 | 1.0 | 4.8 | 3.6 | 5.9 |
| flox's cohorts as tables | 1.1 | 1.6 | 1.3 | 1.8 | 2.1 | 6.0 |

**Tables.** Slices, the steps of a reduction, a repeated `take` and a dividing rechunk were an object for every chunk: made by Dask,
searched by the collector, then hashed, searched for writers and translated by us. While a client is open, they are now two integer
columns and a few forms. The layer is still a mapping, which makes Dask's own tasks if anything asks. So the general path pays for
them later: building and compiling a small anomaly that way went from 3.1 s to 2.6, and eddy from 7.1 to 5.4.
Overlaps as tables took that job's compiling from 1.2 s to 0.4, and its recipes from 0.7 to 0.2.

**The walk** was over half of compiling eddy. Its days are connected to nothing else and nearly all alike, so one of each kind is walked, and
the order is exactly the same. For reductions over time, the tops of the trees are set aside first. The anomaly gained from
something smaller: a reader that lacks only a distant mean is not searched.

**flox** makes three partials and several names for each cohort. Pickling those was two thirds of eddy's recipes, and each counted as a
kind of task. As tables, cohorts gained nothing more in recipes, since each is a form of its own. They rest on flox's inner
functions, so other releases than the one compared build their own tasks. Executors now keep flox's partials, whose decoding was about a
fifth of a profiled serial run.

**A region with several readers,** as in `x.sel(...)` and then a mean and a deviation, fell back to Dask's optimiser at 55 µs a key, because
Dask may or may not merge the slice into its load. It visits later layers first in every release that we know, so one plain reader decides that.

## What went wrong

Writing recipes by columns had a wrong answer in it, never released. A blockwise layer's first cells could be translated as listed
tasks, which hold a popular literal where the layer keeps an edge. It needed a function that was already in the pool and literal chunks of over 1 kB,
and was found by reading.

The first `sliced` added up all the chunks at each call, which would have made a loop over `x[i]` quadratic.

## Not built

- **Parts.** The order, each value's count of readers and the places all need the whole graph, so parts would change the scheduler's
  hottest columns and its rule for freeing. That would now save the night one or two seconds, and a graph of 10 million tasks about nine.
- **Arrays computed beside a `Delayed`,** or inside one, or turned into a dataframe, still take Dask's optimiser, at 30 to 45 µs a key for the first two.
  The last two spend their time while being built, in Dask's own optimising and tokenizing.
- **xarray's `map_blocks`** costs 150 µs a key, in making and pickling each block's coordinates. A rechunk across seams, as in `shift` and `rolling`, is still built by Dask.
