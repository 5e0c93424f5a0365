# The order of tasks

A task's number is its priority, so the order decides how much a cluster must hold. The measure
here is the most values that a serial run would hold for later readers, on Zarr-backed xarray
graphs of 6,000 chunks a variable and one random array (`python -m benchmarks.parts.compile_costs`).

| | post-order | `dask.order` | chosen |
|---|---|---|---|
| mean of `u` | 17 | 18 | 17 |
| means of `uu`, `vv`, `uv` | 3,017 | 53 | 48 |
| means of `uv`, `uw`, `vw`, `u` | 6,017 | 12,015 | 62 |
| monthly climatology | 285 | 285 | 26 |
| deviation of an anomaly | 344 | 70 | 69 |
| means of a difference and of `u` | 3,015 | 37 | 34 |

A depth-first post-order was the plan, and is enough for one reduction. With two outputs it finishes
one before it starts the other, and so holds what they share. `dask.order` mends most of that, at
21-58 µs a task, but not the third row.

The chosen order starts from the post-order. After each task it takes the readers that have become
ready, and makes a detour of at most 24 tasks for one that nearly is. All of the structure, this
walk included, costs 2-6 µs a task on these graphs. It is skipped when the post-order holds little.

Taking *every* ready reader would be wrong twice over, so there are two exceptions. The readers of a
table of weights would load the whole data set, so the few values with very many readers draw
nothing forward. The products of a matrix multiplication release nothing, so they wait.

## Where the count misleads

A post-order runs a rechunk merge by merge. It holds few values (222, against our 11,558), but they
are all the inputs, whole, and each merge reads every one of them. If they have been spilled, each
is read back once for every merge. So splits follow their input: the bytes held are the same, and
each piece is read back once. This is reasoning; it was not measured with spilling. `map_overlap`
also counts worse (1,095 against 204), since it cuts a block's halos as soon as it has the block.

## What no order mends

An anomaly from a climatology over the same axis held all 6,000 chunks, in our order and in Dask's:
every chunk is needed both before and after the climatology. Only loading twice would avoid it,
which is not safe in general, because a load need not give the same value again. Where chunks
do not span groups, each group can finish before the next begins: see [memory](memory.md).
