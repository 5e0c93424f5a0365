# One split for several small chunks

## The problem

On 100 machines the night's last third was the merges of one rechunk: 178 GB in 43,000 chunks of 4 MB, going to 7,200 series. A piece was 576 bytes.
Every group of merges reads every split once, at about 20 µs of a worker's own process, so a group cost its holders 0.9 s however few merges it had. Each split was a task for the scheduler too.

## The options

| Option | For | Against |
|---|---|---|
| **Join neighbours when the rechunk is built** (chosen) | Nothing changes in the scheduler, the workers or the formats. A split of several chunks is an ordinary cone | It cannot see other readers, or where persisted chunks lie |
| Join when compiling, for every kind of exchange | It knows both | A merge tells a plain piece from a pickle by its length, so the bundle would need each member's bounds. One more copy |
| Have a holder merge its splits as it spills them | Any exchange, and any input | No fewer tasks, and more work in the one process that is already short of time |

Only the first was built. Dataframes' shuffles, bags and `take` are not joined.

Neighbours along one axis are cut as if they were one chunk, so a plain merge runs unchanged. If one block is not what its collection promised, each is cut singly and the piece is a list of those. The merge then takes every piece apart, and joins exactly what it would have been sent before.

A split has up to 32 chunks and 32 MiB, and no more than makes pieces of 32 kB. At least 2,048 splits are left. A cone takes in its loads only if there are two such for each slot, and without the cone each chunk is stored once more. The first form left 1,024, which would have lost the cones from 512 slots on.

## What it gains

The night's rechunk has 12,576 tasks with cones, where it had 50,201, and its merges make an eighth of the reads.

The rest are single runs on five cores of a busy machine, with four workers of one slot, when 1,024 splits were left. Times are seconds, and every answer had the same bits.

| 8,192 chunks, joined by eight | Code | Time | Workers' processor | Executors' | Sent, GB |
|---|---|---|---|---|---|
| 4.2 GB, pieces of 512 B | f2495060 | 11.5, 12.9 | 14.2, 16.8 | 33.7, 36.8 | 3.3 |
| | Joined, without cones | 9.5, 8.9 | 10.6, 9.0 | 28.6, 25.0 | 3.2 |
| | Joined, with cones | 8.7 | 10.5 | 24.8 | 3.2 |
| 1.1 GB, pieces of 128 B | f2495060; joined without cones | 8.5; **9.9** | 6.1; 7.3 | 13.9; 16.5 | 0.84; 0.80 |
| ... persisted first | | 17.6; 6.5 | 11.9; 7.9 | 30.6; 10.3 | 1.11; **1.29** |
| ... with a second reader | | 22.2; 15.9 | 13.9; 9.3 | 42.5; 29.2 | 0.86; 0.82 |
| ... and rechunked back | | 18.1; 14.2 | 17.8; 11.9 | 30.1; 19.8 | 1.81; 1.74 |

With 16,384 chunks (3.8 GB) on workers of 600 MB, so that every split was spilled, f2495060 took 19.5 s, and 46.5 processor seconds in its workers. Joined by eight and with cones, five runs took 6.1 to 10.8 s, and 12.8 to 20.5 in the workers.
With one of four holders killed among the merges, on links of 12.5 MB/s, 0.6 GB in 4,400 chunks took 17.1 s against 30.9. That is with [compression](packed-transfers.md) too.

I had feared that persisted neighbours would lie on different workers, and cross twice. They are mostly dealt together, so it cost a sixth more traffic.

## Copying short rows

NumPy's inner loop in a cut is one row of a piece, which is 24 bytes in that rechunk. So each row is now copied as one element. These are processor seconds a GB, for float32.

| Row, in elements | 2 | 6 | 12 | 36 | 72 |
|---|---|---|---|---|---|
| As before | 2.17 | 0.58 | 0.38 | 0.26 | 0.20 |
| **A row as one element** | 0.80 | 0.41 | 0.23 | 0.20 | 0.16 |
| As words of 8 bytes | 0.81 | 0.56 | 0.39 | 0.24 | 0.20 |
| One element, with a Python loop over a piece's rows | 0.47 | 0.32 | 0.31 | 0.21 | 0.19 |

The last was the worst of all for float64, from six elements on.

## Threads that pass the lock round

A spilled range takes 7 µs to read and check, but 20 or more in a worker. Each read lets go of the interpreter's lock, and wakes another thread that is cutting a bundle. So those threads now take turns, a megabyte at a time. These are processor µs for a read, with eight threads on five cores, in two runs.

| Range, kB | 2.3 | 9 | 32 | 74 | 250 |
|---|---|---|---|---|---|
| All at once | 34, 32 | 43, 37 | 49, 35 | 60, 48 | 123, 127 |
| **In turns** | 10, 10 | 12, 13 | 16, 15 | 28, 32 | 66, 74 |

Four workers, which have at most four such threads each, showed no difference beyond their noise. It has not been timed by itself on many.

## Idle workers and merges

K413's script still took 1.6 to 1.8 times as long with ten idle workers. Most of that was their imports, on the holder's own five cores. These runs warmed them first.

| A stolen group's work, over its reads | Time, over the holder's alone | The holder's processor | Thefts | Groups of merges |
|---|---|---|---|---|
| 1 | 1.1 | 1.5 | 93 | 162 |
| 16 | 1.0 | 1.2 | 39 | 77 |

The reads are made by the holder's one process, while the work would have been shared by its slots. So a group whose work only equals its reads is a loss.

## What is left

In a sample of the executors, new pages for splits took 116 parts, Dask's `concatenate3` in merges 52, cutting 32 and taking pieces from bundles 29.
In a later night on 100 machines, the two kinds that rechunk took 2,344 of the executors' 9,758 s. Cutting was 208 of them, taking pieces 196, and new pages over 365. Splits that stay in memory need new pages, whatever their size.
