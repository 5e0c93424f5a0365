# Building rechunks and shuffles as exchanges

## The problem

On 48 machines a 50 GB rechunk took 136 s against Dask's 44, and moved 258 GB. Every piece was a task, so a
planner had to trade the number of pieces against passes over the data. The engine now runs an exchange that it
knows only by its inputs and outputs. This entry is about getting unchanged code to use that.

## Where to step in

Recognising a rechunk in a finished graph would work whenever the collection was built, but Dask would already
have made a task for each piece, or its several stages. So Dask's own builders are wrapped while a client is
open, by the import hooks that already protected files (`client/exchanges.py`). The old planner worked only if
`dask.array` had been imported first. Dask still checks the arguments and works out the new chunks.

One refusal stays. A bag's disk shuffle that was built before the client opened is already tasks, and would lose rows.

## Arrays

- **Which rechunks.** New chunks that begin in the same old chunk form a span, and a span on each axis is one
  exchange. Dask's P2P divides a rechunk in much the same way. It stays tasks at up to four pieces for each task
  that the exchange would have. That number is a judgement, and was not measured.
- **No header on a piece.** At 15 TB in 100 MB chunks a piece is 667 bytes. Both ends know its shape. But a
  collection's `meta` may be wrong, so a cut looks at the real block, and pickles what is not plain. A pickle is
  padded if it happens to be as long as the plain piece, and so the size says which it is.
- **One assignment for each box of equal pieces**, between two strided views, in place of one for each piece.
- **`take` can multiply its data.** xarray subtracts monthly means by indexing 12 chunks with every day. As an
  exchange, 12 splits would hold the whole result. So it stays tasks if any input gives over twice the rows of the largest chunk.

## Dataframes and bags

Dask's staged shuffle sorts by one digit of the partition's number at a time, least first, and each stage is
stable. So rows end in the order of their inputs whatever the stages, and one pass gives the same.

A piece is its share of each column's buffers. Arrow's IPC format was not used: it has a message to write and
parse for each piece, and does not bring back every dtype of pandas'. The schema travels only if it is not the
one that `meta` promised. The first input sends even empty pieces, since Dask takes an empty output's dtypes from it.

What I had not expected:

- `ignore_index=True` leaves an index that restarts in each piece of Dask's last stage. That is imitated.
- The disk shuffle keeps the index regardless. Eight of Dask's tests said so.
- The fuzzer found that pandas' `take` returns a `RangeIndex` when the rows happen to be evenly spaced. One stage is
  matched, by pickling such pieces. Several were not, [at first](#what-the-stages-show).
- Arrow adds up chunk by chunk, so a column's chunks are part of the answer. Sums of floats differed after stages and after a second
  shuffle, and variances of integers after any. Every `ArrowDtype` now has a chunk for each piece, a column that `take` left in
  several chunks is pickled, and a staged shuffle of such a frame keeps its stages.

`executor/selecting.py` stays, because nearly aligned rechunks and slices still cut one value with many tasks.

## On 48 machines

The first round was of 78b7c9c, and is in [exchanges.jsonl](../benchmarks/results/exchanges.jsonl). It had one run of each
case, and two of Dask's smaller ones. [The later rounds](tables-of-many-machines.md#rechunks-and-joins) have what came of its misses.

- **Met:** 1.5 to 1.7 times Dask's better run in each case; 1.0 times the data sent for a rechunk; 0.72 s a GB at
  25 GB and 0.68 at 100; 1.11 times the calm run with a tenth killed; the widest exchange's start, by under a second.
- **Missed:** peak memory, which is about twice Dask's at 200 GB and in the join. The join sends 1.71 times its
  16 bytes a row, against a bound of 1.3: an index of 8 bytes, which the merge then discards, is most of the excess.
- The chain of five finished under kills, in twice its calm time. The kills ran out some 40 s before it ended, so
  this does not show that it finishes under kills that never stop.
- Nearly all of the widest exchange's traffic, 13 times its data, is the pieces' index.

## An independent search for wrong answers

About 130 programs, aimed at the code, ran on a cluster and serially: odd dtypes, masked and sparse blocks, memory
order, a wrong `meta`, staged shuffles, merges, sorts and bags. Two things differed.

- A bag split a group whose keys were equal but of two types, like `1` and `1.0`. So does Dask's task shuffle, which we
  had followed. But its default, the disk, first groups each partition by equality.
- With unknown categories and several of Dask's stages, the values agree but the categories come in another order,
  and so do their codes.

## What the stages show

Three differences were left documented: the class of an index after stages, a bag's equal keys, and the name of a rechunked array.
Looking for the cause of the first found a fourth. **Rows that only travel beside an output's rows have a say in it.** Dask concatenates
after each stage, so a partition of floats turns its neighbours' integers into floats, even in outputs that get none of its rows. Categories,
an index's class and `freq`, and Arrow's chunks all spread in the same way.

- **Dtypes and categories** depend only on *which* inputs shared the route. So an input sends an empty piece to each output whose route one of
  its rows follows, with the number of stages that it follows it for, and the join repeats Dask's concatenations. It is still one pass.
- **A regular index** depends on the other rows' labels and order. Summaries of those could decide it, but would be a copy of pandas' rules, which
  change between its versions. Instead the index takes Dask's route, as an exchange for each stage, while the columns go straight. It is right by construction.
- **Arrow numbers** take that route whole. Their chunks survive a stage only if all of that partition's rows were already in order.

`test_stages_show_in_the_answer_just_as_dasks_do` compares 1,500 small shuffles bit for bit when `STAGED_SEEDS` is 150. It failed in
every case before, and then found two more: an empty `RangeIndex` remembers where it was cut, and an ignored index still shows in an empty output.

A bag's two methods are both well defined, and disagree: tasks hash every key, and the disk hashes the first of a block's equal keys. Each is now followed,
and the default is the one that a serial run would choose. The client had hidden that choice by setting `dataframe.shuffle.method`, and no longer does.

A rechunk is named by Dask's own chain of tokens, one for each step of its plan. Planning 20,000 by 20,000 chunks takes 3 ms.

## Layout is part of the answer

The tests compared values, and numpy adds in the order of memory. Comparing strides and sums as well found four more differences.

- Dask's last step leaves a piece that is over half of its chunk as a *view*. A year of 721 by 1440 maps, cut into columns of 10 by 32,
  has five such chunks. `views.py` finds them, and they are given the same strides.
- An output of `take` with one source is laid out as numpy's indexing leaves it. Those outputs are now plain tasks.
- A frame made from a matrix without a copy keeps its block row by row, through all of Dask's stages. Its pieces are now pickled. It takes
  two rows to show a layout, so a smaller piece carries the nearest other rows, as far as they would have gone. Where two layouts meet in single
  rows, the outcome depends on blocks that we have taken apart, and that is refused.
- Blocks of two dtypes are cast at each of Dask's steps: 1,500 of 3,600 values differed. That is refused if a cast could lose anything.
  `test_blocks_that_are_not_what_was_promised` had passed by the luck of its plan, and now asks for a plan of one step.

## The join's bytes and memory

A skewed join sent 1.71 times its data, and held twice what Dask did. There were three causes on this side.

- **Each row carried an index that the merge discards, and the number of its output.** (Dropping the index was [later undone](bug-v4-divisions.md).) A merge on columns now tells its shuffles to drop the
  index, and a piece has its output's number once.
- **Integers were sent at their full width.** They now travel in the narrowest type that holds their partition's. This flatters the benchmark,
  whose 16 bytes a row become 5. Floats gain nothing.
- **The side that was ready first was put together, and held,** until the other was. A join is now one task that takes from both barriers.
  I expected more of this than it gave.

`python -m benchmarks data --workloads join --chunks 20MB --total 2GB --engines tidegraph+network,dask`, on four workers, in a network namespace of its own.
A quarter of the data is already where it is needed. The machine was very busy, so times are left out.

| | Sent, GB | Peak, GB |
|---|---|---|
| Without the index (5411258) | 1.54 | 3.28 |
| And with narrow integers | 0.55 | 2.60 |
| And as one task | 0.53 | 2.47 |
| And with splits written to disk, and other work on the workers' memory (7cdbdeb) | 0.50, 0.49, 0.49 | 1.84, 1.81, 1.88 |
| Dask | 3.14, 3.14, 3.14, 3.15 | 2.07, 2.18, 1.95, 2.06 |

With `--engines tidegraph --chunks 1MB --total 250MB --memory 500MB`, where the peak had risen by 18%, 7cdbdeb held 1.08, 1.13 and 1.08 GB, against 577b56e's 1.26, 1.26
and 1.23. Dask held 0.97 in one run, so that small case is **still above Dask's**. About 0.7 GB of it is there before any data is.
