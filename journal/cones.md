# Cones: one task for the work on a few chunks

## The problem

The night of 2.5 TB (seed 11) had 919,000 tasks for about 210,000 chunks. The scheduler's core was full for two thirds of it, and executors stored nearly every value between two steps.
Dask fuses only chains, and xarray's work on a chunk is seldom one. A gradient is thirteen tasks, which store eight copies of their chunk. [Units](units.md) spared some stores, but the scheduler still counted every task.

## What it gave

`lab-night --seed 12 --no-zarr`, 80 GB on 24 slots of a quiet machine of 32 cores, in turns with b425be82. The rules were made on seed 11. All six runs had one digest.

| | Before | With cones |
|---|---|---|
| **The night, s** | 34.1, 34.3, 31.3 | **25.0, 25.0, 25.9** |
| Tasks | 99,500 | 41,500 |
| Executors' seconds | 674, 613, 612 | 501, 520, 513 |
| The scheduler's | 20.8, 22.6, 20.8 | 14.5, 14.7, 16.2 |
| GB fetched | 2.6, 4.0, 1.9 | 0.5, 0.2, 1.4 |
| Clients' seconds of compiling | 6.7, 6.3, 6.6 | **9.9, 10.0, 11.4** |
| Small graphs' slowest 1%, s | 3.1, 0.9, 0.9 | 1.1, 0.8, 1.0 |

Thousands of tasks in the night of 2.5 TB for 400 slots, without the quantiles and before rechunks' splits were joined:

| | Fronts | Rolling | Monthly | Trend | Deviation | Anomaly | Spells | Weighted | Change | Others | All |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 271 | 131 | 122 | 70 | 68 | 66 | 54 | 42 | 37 | 42 | 903 |
| The first rule alone, as a prototype | 18 | 110 | 66 | 49 | 44 | 25 | 54 | 8 | 23 | | about 420 |
| All four rules | 18 | 15 | 67 | 12 | 35 | 34 | 54 | 8 | 9 | 11 | 264 |

The prototype had none of the checks below, which is why its anomalies had fewer. Recipes and names went from 183 MB to 100. Compiling and writing them went from 11.5 processor seconds to 17.0 in all, and from 1.8 to 2.1 for the largest job.

## The rules

`graph/order/cones.py` has them. Each works on whole columns, a level of the graph at a time.

| Rule | What it is for |
|---|---|
| A task takes in those that reach the rest only through it | Diamonds on one chunk, and the first levels of a reduction of small chunks |
| A task takes in those that are made from it alone, and returns a tuple | A chunk with two readers that never meet, such as a sum and its count. Rolling and trend needed it |
| Tasks with the same inputs become one | The two trees above those, and the slivers that one neighbour needs |
| Loads with the same readers become one | Two passes over small chunks. Without it, each pass would fetch its sixteen chunks from anywhere |

The rules are applied hopefully, the result is checked exactly, and the tasks that came out worse are marked for another round. The night's jobs take one to four rounds. After eight, a graph has no cones.
Counting each candidate's distinct inputs on the way up would need no rounds, but cannot know what a later rule will join.

| Check | What would go wrong without it |
|---|---|
| The bytes that a cone holds at once | Chunks of 128 MB in a slot of 1 GB |
| The bytes that it would fetch | A sum of persisted chunks would move them, and not their sums. An overlap would fetch whole neighbours |
| How much later its inputs are freed | `x.sum(1) / x.max()` would hold all of `x` for the maximum. The prototype did |

## Whose code may share a value

A task may change its inputs, and no other task may see that.

| Option | Verdict |
|---|---|
| `known_code`, as in the prototype | Wrong. It means no effect outside the process, and has `operator.imul` and `np.add(a, b, a)` |
| Read-only views, with a second try on copies | Needs no list. But the flag spreads to results, and numba compiles again for it |
| Copy an unknown member's inputs unless reference counts show that nobody shares them | Would let in `map_overlap` of a user's function. But a copy parts `a.T` from `a`, which changes a product's last bits, and origins would be needed inside cones |
| **A list of pure calls, judged for every task** | Chosen. A blockwise layer is judged by its template, a table by each form, and other tasks singly. Any other code is a member only as a load |

A load may read its own literals and parts of a vector, and gets copies. Trend and monthly need that, since Dask fuses their loads with the step that reads the days' labels.

## Limits

- **Slots.** A client asks for the cluster's slots and memory where it used to ask whether the scheduler was there. Two cones of a kind must be left for each slot, or one for four slots if each works on a single chunk.
  A cluster counts as at least 16 slots, since it may grow, and one with no workers as 512. These figures were reasoned about, and not raced.
- **72 MB of small chunks.** The dearest kind takes 12 s a GB, and a small graph waits for a free slot.
- **Timeouts** are promised to half a second for each task, so a job with one has no cones. With retries, each load has its own tries, so a cone has one.
- **Graphs of few, large chunks** are now compiled by layers too. Otherwise most jobs of the 80 GB night had no cones.

## What failed

- Taking feeders first. A reduction's step swallowed the count's tasks, and the second rule could no longer join them to their load: rolling kept 1,353 tasks where it now has 410.
- Tolerating one cone in 32 that fetches too much. Thirty-one cones with 64 inputs each passed as rare, and a reduction's memory grew from 315 MB to 1,065. The share is now of bytes.
- Counting slices as copies refused the gradients of large chunks, and counting them as nothing forgot that a view holds its array.
- [Two tasks were taken for twins](bug-n730-a-cut-is-taken-for-a-twin.md), and [a cone went on loading after an error](bug-h731-a-cone-goes-on-loading.md).

## What is left

- Large chunks that straddle months keep three tasks each: the load, its smaller piece, and the month. Making a load twice would save two, but only known code may be run twice unasked.
- A user's function with inputs is in no cone, even if it reads only a shared map of weights. Nor is a graph that Dask's optimiser compiles.
- Nothing measures a load before it is fused. Sixteen slow ones in a row, among many quick ones of their kind, run one after another.
