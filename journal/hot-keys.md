# A hot key's partition

## The problem

A join of 1.5 GB on three workers of 700 MB was right with even keys, and ran out of memory when 30% of its rows shared one. That partition has 11.4 million rows. They travel in 316 MiB, and the merged frame takes 522 MiB. The analyst's `map_partitions` then needs it whole.

## Options

| Option | Verdict |
|---|---|
| Split the hot part among several tasks | Not built. It is the only one that no worker's memory bounds. But the graph would have to change once the splits have run, and it serves neither `map_partitions` nor a sum of floats, which see the whole partition |
| Merge slices of the frame, and concatenate them | Not built. A slice with no missing row keeps integers that the whole turns into floats, and the blocks would be others |
| Give NumPy an allocator that maps files | Not built. It needs C, since NumPy may free an array while an exception is pending |
| Do pandas' two large steps in pieces, into mapped files | Chosen. Matching rows and taking columns are replaced, and pandas does the rest. The result has the token of the whole merge, so it does not matter which workers do this |

An array goes to a nameless file if it would take the executor and its bundles past 60% of the worker's limit. A folder on tmpfs is passed over, since that would only hide the memory.

## What else it took

With that alone the join still failed, at 757 MiB. A join was meant to be [one task with its part of both shuffles](exchange-rewrites.md#the-joins-bytes-and-memory), and was not. Under `compute` Dask leaves a projection between them, and above 32 partitions each side has its index as a second input. So the joined 522 MiB were stored, and were the merge's input. `chains.py` now looks past both. Its effect on the time of even joins was not measured.

One run each, on that cluster:

| The join | Outcome |
|---|---|
| Inner, with the hot side on the left or the right, then `map_partitions` | Right |
| Inner, then a sum or a `groupby` | Right |
| Left, with missing rows, then a function that counts a column | Right |
| The same, but the function sums that column, which copies it to skip NaN | Out of memory, and names the key |
| Outer | Out of memory, and names the key |
| 90% of the rows, which travel in 896 MiB | Fits no worker, and names the key |

## Naming the key

To count keys after the failure would run the analyst's tasks again. So a split that sends one output three times its share, and 10,000 rows, samples those rows and tells the client their commonest key. That goes as a print does, but to no page or log. So a job whose client was away names no key, and nor does a sort.
