# A death at the end of a reduction, and the order of a drain

A worker that was killed in the last 3% of a job that reads its data twice cost up to 95% of the work again. It held a partial result that stood
for many workers' chunks, and the mean had been released. The second pass took less than the half second between cuts.

| Option | Verdict |
|---|---|
| Cut more often near the end | Not built. A copy is confirmed too late for a phase of milliseconds, and calm runs would pay |
| Keep every dear value from when it is made, and let go if its reader was local | Not built: two more operations for most tasks of a second pass |
| **Keep a dear value once it has been read on another worker** | Taken. Nothing is copied, and it takes a 32nd of memory at most |

On real processes, three such deaths among eight workers cost 12%, 10% and nothing. A worker's share is 12.5%.
A user with a cap on memory gets no such values kept, and nor does a cluster with checkpoints off.

**Drains.** Values were copied graph by graph, in the order of their tasks, so a short notice could be spent on chunks that take milliseconds to load.
They now go in tiers across all graphs: what cannot be made again, and then by powers of ten of the work behind each byte. Sorting in the taker's queue would
be exact, but needs a further column in the message. Tiers keep their order only as far as they go to the same taker, which is usual.
