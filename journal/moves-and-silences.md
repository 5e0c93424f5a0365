# Thieves that crowd a link, and waits for silent workers

Two things that made array graphs slow on many machines, and that sleeping tasks never show.

## A move was priced as if it were the only one

On 200 simulated machines with links of 60 MB/s, which is about what our small virtual machines have, an anomaly of 100 GB moved 85 GB. It needs 6.
When a group's mean was ready, its holder's chunks all became ready together, and every idle worker found it worth taking some.
Each was right by itself. Together they queued on one link, which was also the one that had to spread the mean. A thief that waited
for its chunk then looked stalled, and was robbed in turn.

Geometric means of the seconds of six graphs: `quadratic-means`, `vorticity`, `correlation` and `standardize` from `benchmarks.parts.array_placement`,
and the large simulator's anomaly on 200 workers, and on 48 with very uneven tasks. Each is one deterministic run.

| | 60 MB/s | 200 MB/s | 1,250 MB/s |
|---|---|---|---|
| Before | 21.3 | 11.8 | 9.8 |
| Told the true rate | 17.9 | 11.8 | 9.6 |
| A holder's first second of stalling is not counted | 19.7 | 11.9 | 9.9 |
| Each theft takes one task, and is booked on the holder's link | 17.4 | 11.3 | 10.3 |
| All three | 14.8 | 11.3 | 9.7 |
| All three, with the rate measured by workers | 15.1 | 11.3 | 9.8 |
| **The same, but a quick network only frees the link sooner** | 15.3 | 11.2 | 10.1 |

The anomaly on slow links went from 28 s and 88 GB to 11.7 s and 6 GB. The sixth row is 3% quicker on quick links, but a tree reduction then
moved 8 partial results a worker and was no sooner done. The model does not charge for the processor time of a transfer, which on real machines
is most of its cost, so the last row was kept. Within one machine nothing changed.

The first guess was that the constant for the network's rate was the whole fault. With the true rate, that anomaly still moved 64 GB.

## Three waits for a frozen worker

The [real night](real-night.md)'s last analyses ended about a lease after a worker was frozen. Freezing one of four workers at a random moment
of a rechunk that takes a second showed three causes.

- **Workers were told of a silence only once a slot idled.** In an exchange every slot has a merge that waits for the silent holder, so none
  does. They waited 3 s for it, and 6 s more for the relay. They are now told at once, and the rechunk ends 4.7 s after the freeze.
- **An output on a silent worker waited for the lease.** It is now made again when the client says that it could not fetch it. The relay also
  refuses what it owes from a holder that has fallen silent, where it used to let the client wait 10 s.
- **A run of a kind that has never finished still waits for the lease.** It might return `None`, and so be a write. That is the rule, and it is left.

A worker that comes back from a silence is given twice as long the next time. That was never forgotten, so a night's third short pause
switched speculation off for that worker for good. It now lasts two minutes.

## Tried for the scheduler's cost, and dropped

In a simulated stencil on 800 workers, gathering reports for 100 ms instead of 10 left the core at 70 µs a task. Not trying to steal for workers that
have work took it to 61, and serving a worker only when it has just reported took it to 51. But slots went from 92% busy to 90% and 86%.
A profile on 600 real workers is flat: no function has over 4% to itself. What is left is the interpreter, on cold caches.
