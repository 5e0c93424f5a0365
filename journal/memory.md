# Peak memory, and moving large data once

Figures are from `python -m benchmarks data`, `streaming` and `spread`, or from the same workloads
run under a sampler that splits memory by process. One run each, 4 workers unless it says otherwise.
**The machine was shared**, at load averages from 17 to several hundred. Bytes held and spilled
hardly depend on that. Seconds do, so trust only large differences.

## Where it stands

[Later work on speed](data-speed.md) has overtaken the figures for the join and the rechunk.

Seconds (peak GB), at load 17 to 31. Dask is `distributed` with P2P where it chooses it.

| | Limit a worker | Tidegraph | ... network path | Dask |
|---|---|---|---|---|
| Climatology, 1.5 GB in 1 MB chunks | 1.5 GB | 6.9 (0.98) | 8.0 (1.04) | 18.0 (0.91) |
| ... in 100 MB chunks | 1.5 GB | 5.0 (2.89) | 5.3 (3.27) | 8.3 (3.23) |
| Rechunk, 6 GB in 1 MB chunks | 0.5 GB | 15.1 (1.49) | 17.8 (1.60) | `KilledWorker`, with or without P2P |
| ... in 100 MB chunks, 2 workers | 1 GB | 12.8 (1.55) | 12.9 (1.65) | 15.1 (1.85) |
| Join, 0.5 GB in 1 MB partitions | 1.5 GB | 12.2 (1.67) | 12.2 (1.87) | 20.8 (0.97) |
| ... 1.5 GB in 100 MB partitions | 3 GB | 9.2 (4.91) | 9.1 (4.90) | 12.3 (4.59); without P2P, 6.6 (5.58) |
| Reduction, 1.5 GB in 10 MB chunks | 1.5 GB | 1.0 (0.85) | 1.1 (0.92) | 1.4 (0.76) |
| ... 15 GB | 1.5 GB | 10.4 (0.89) | 10.0 (0.98) | 10.7 (0.81) |

Of the speed targets (3x at 1 MB, 1.2x at 100 MB) only the climatology at 100 MB is clearly met.
The rechunk at 100 MB is on the line, and at 1 MB Dask did not finish: with two workers of 1 GB it
was still running after 150 s, against our 25 s. With four workers, either engine takes about
0.62 GB before it starts.

## What was wrong

**Dask's rechunk plan moved everything three times.** 4 GB in 100 MB chunks spilled 14.6 GB, and
P2P writes each byte once. We suspected our spilling, but the planner was the cause: it keeps the
graph within four times the number of chunks by adding stages. Raising its threshold would suit
100 MB chunks and shred 1 MB ones, so `client/rechunking.py` plans by the size of a piece instead.
The same rechunk then spilled 4.1 GB and took 5.8 s, down from 12.5. At 1 MB, 4.8 GB had taken 66 s
and spilled 15.6 GB; 4 GB then took 11 s and spilled 4.0 GB. With a limit as tight as 500 MB the
joined chunks spill too, and it is twice the data. The planner is swapped in only if `dask.array`
was imported before the client opened.

**Each piece of a split decoded the whole.** A group of 15 frames takes 0.84 ms to decode, and one
piece 0.2 ms to encode. Tasks that only index their input now share one decoded copy
(`executor/selecting.py`). Executors' user time for a 0.3 GB join fell from about 30 s to 18-23.
The first version changed nothing, because Dask's group is a subclass of `dict`.

**Checkpoints made the reduction grow**, by 1.76x for ten times the input on the network path. We
had blamed roots running ahead, but none had been held back or needed to be. A checkpoint was let
go only two generations later, and in a tree a generation is dozens of times larger than the last.
Now three large ones give way to their sum as soon as it has its copy, and growth is 1.07x.
Separately, every piece of a split inherited its source's whole lineage, so hundreds seemed worth
copying for the same work: 440 in one climatology, and 49 once pieces divided it. Losing a worker
late in a stencil of 500 kB values recomputed 1.5% before, and 1.0-1.7% after.

**The order left anomalies until last.** Twelve monthly means counted as hubs, which draw nothing
forward. Letting a hub resume work that had stopped for it took the serial peak from 528 chunks to
100. The real peak did not fall until placement changed as well: the tasks that spread a mean all
queued at its holder, while other workers loaded more. They now go to the chunk that their result
will meet. Together these took 1 GB on the network path from 1.24 GB at peak to 0.99.

**One side of a join was merged early**, waited for the other, and went to disk a second time.
Holding those merges back cut a 2 GB join's spilling from 6.2-7.2 GB to 5.4. It holds 3.2 GB at
most, so there is still waste: with little room, intermediates of 100-200 MB spill between tasks.

**Spare segments never expired** while a worker was busy, and those lent to an executor were not
counted. They now last two ticks, and ties go to the same spare so that the others do age. That
took the reduction's shared memory from 247 MB to 183.

**Dropping a replica freed nothing.** Its segment became a spare, the next sample counted that as
overhead, and live values were spilled to make room for an empty buffer. This showed as a test that
failed 11 times in 96, and the event logs had the overhead jump by the replica's 57 MB just before each
spill. Spares are now limited to the room that is left below the spilling mark, or 1/32 of the limit if
that is more. The same test, unchanged, then passed 96 times in 96. Leaving spares out of the decision to
spill would have kept more recycling, but would let them take an eighth of the limit on top; it was not built.

**Serving a spilled value woke a thread for each megabyte.** Reading from the page cache with
`RWF_NOWAIT` first cut the time that a rechunk's merges waited from 4.2 s to 0.8.

Spilling now starts at 60% of the limit, which is Dask's target, rather than 65%.

## Tried and dropped

On a 2 GB climatology that peaked at 1.05 GB (1.06 on the network path), stealing ready tasks before
taking new roots gave 1.02 (1.06), and holding roots back from 16 MB a slot instead of 128 gave
1.00 (1.05). Both are close to the noise and could idle workers or move more, so neither was kept.
What is left over Dask is a window of assigned work, a few checkpoints, and spare segments.

## Where Dask wins, and what would beat it

None of these has been built.

- **P2P holds less in a shuffle that fits in memory** (0.97 GB against 1.67), since it writes every
  shard to disk at once. Spilling pieces as soon as they are cut would match it. We chose not to:
  the page cache is not measured, so that mostly moves bytes out of sight, and where disks are slow
  it costs time while memory stands free.
- **P2P has no task for each piece.** A task with many outputs, fetched by range, would remove
  two thirds of the join's tasks, and the second encoding of every piece. Copying a frame's columns
  without pickle would help too. Pieces are about a quarter of the time at 1 MB; most of the rest
  is pandas' own, so 3x is out of reach at this size.
- **Without P2P, Dask joins large partitions faster**, because its tasks pass references. A fifth of
  our executors' time there is copying results into shared memory. Leaving a value with one reader
  in its executor, or allocating arrays in segments, would bring us about level and no further.
  The first needs a value that can vanish with its executor, and was not attempted.
- A spilled value is sent over a socket even to a worker on the same machine, which could read the
  file instead. In a rechunk larger than memory, that is most of the traffic.

## Spreading a hot value

100 MB reached 2, 4 and 16 workers in 0.35, 0.48 and 0.86 s over the network path. The busiest
holder sent 1, 3 and 6 copies, where a lone sender would send 15. The copies are the better evidence,
since all three times include a delay before the first reader moves.
