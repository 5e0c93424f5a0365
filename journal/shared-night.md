# The shared night: sixty users' jobs, with rechunks among them

`python -m benchmarks fleet-shared-night`: 150 GB on 48 machines of one core, divided as 1/rank among anomalies, reductions, overlaps and rechunks (27 GB).
Tidegraph has TLS and Dask has none. Every answer was right, and every run is in `benchmarks/results/shared-night.jsonl`.
There were three sets of machines. The third was about half as slow again as the others, so compare only within a set.

## The problem

With [crews](crews.md), the night took 46 to 55 s against Dask's 104, and a machine idled for 15 to 26 s of that. Replaying the scheduler's log showed
slots under 25% busy for 20 s of one run and 26 s of another, most of it while the largest anomaly had not yet loaded all its data.

Crews had put a rechunk of 8 GB on three machines, which was its fair share of their *processors*. All 8 GB then had to leave through three links, at about 90 MB/s each.
Meanwhile its merges, which were priced as if they moved nothing, filled the windows of all 48 workers. Each waited 7 s on average, and was given nothing else.
The largest anomaly had the same flaw more mildly: one worker held 62 chunks where the mean was 20, and the second pass waited for it.

The wrong rule was that a graph may pile up on a worker until that is short of memory. What a worker holds is a debt: work that it must do later, or bytes for its one link.

## Five changes

| Change | The rule |
|---|---|
| Piles | Among other graphs, one that holds a tenth of a worker's memory loads its next roots elsewhere, unless that is under 1.5 times an even part. It replaces the rule for a full worker |
| Narrow exchanges | If the splits are on half of the workers at most, merges go to their holders. Others steal them at the price of their bytes |
| Results count | A theft is also charged for its result, if that must join other values |
| Cheap tasks stay | A task is not stolen if moving it takes six times as long as running it, unless its worker has stalled |
| [Picks](#picks) | A chunk of a `take` is made by its only reader |

Each is a switch in 11d724f. These are means of four seeds in the large simulator (`benchmarks.parts.shared_placement --jobs night`), which now lets sending and computing share one core.
Every row after the first two includes picks.

| | Seconds | GB moved | With a death every 10 s | With links ten times as quick |
|---|---|---|---|---|
| None | 73.7 | 72 | 72.0 | 33.1 |
| Picks alone | 69.4 | 62 | 70.6 | 31.6 |
| Piles | 56.0 | 64 | 61.2 | 29.8 |
| ... at half, and at twice, the size | 56.1, 62.0 | 67, 62 | | |
| Narrow exchanges, up to a quarter of the workers | 66.3 | 53 | | |
| Results count | 68.5 | 45 | | |
| Cheap tasks stay, at four times | 68.9 | 61 | | |
| Piles and narrow exchanges | 54.5 | 59 | 58.8 | 29.7 |
| ... and results count | 51.7 | 46 | 56.2 | 31.3 |
| ... and cheap tasks stay (**chosen**) | 52.5 | 41 | 56.6 | 31.3 |

On the second set of machines:

| | Seconds | Moved, over the data | A small graph's worst wait, s |
|---|---|---|---|
| None | 46.5, 43.9, 49.7 | 0.39 to 0.41 | 1.8, 2.4, 1.7 |
| Piles alone | 35.5, 36.0, 34.6 | 0.40 to 0.41 | 2.0, 0.5, 1.0 |
| Piles, narrow exchanges and picks | 37.0, 38.3, 37.0 | 0.38 to 0.39 | 0.3, 0.5, 0.8 |
| All five | 36.3, 32.0, 36.7 | 0.31 to 0.34 | 0.5, 0.4, 0.5 |

**Piles are the whole gain in time.** The simulator promised a further 6% from the others, and these machines show none. They stay for a fifth of the bytes,
and for the worst wait, which was a fetch from a holder that merges had swamped. On quick links the two rules for thefts cost 5% in the simulator.

## Picks

xarray spreads a climatology over the days with `take`, which makes a task for each chunk that copies one month's mean. Such a task reads only a hot value, so it was free
to steal, and its result then had to travel to its partner. Now its reader makes it. That needs no sizes, since Dask makes a `take`'s chunks as large as the old ones.

One user's anomaly of 40 GB, alternately with and without, on the third set: 25.1, 20.2, 21.2 and 20.5 s against 25.2, 24.3, 21.4 and 23.9, and 17 GB against 21.
On one machine it gains 7% with 50 MB chunks, which is within the noise, and nothing with 1 MB.

Merging identical picks into one task would have been less code. But two readers' results could then be [taken for views of one memory](origins.md), which they are not in a serial run.

Its test found a cliff: two variables of a dataset share the literal index of their `take`, and one key in two layers sent the whole graph through Dask's optimiser. Those keys are now allowed.

## The gates

The third set, with the code of df6f7c7. Other machines were busy with another experiment during Dask's runs, so ours were taken both before Dask's and after.

| | Seconds | Moved, over the data | Median user's wait | Small graphs: median, worst |
|---|---|---|---|---|
| Tidegraph | 47.3, 58.1, 51.8; 51.9, 49.7, 63.9 | 0.31 to 0.36 | 6.8 to 9.6 | 0.12 to 0.14, 0.6 to 1.0 |
| ... with a kill or a freeze every 10 s | 60.3, 64.9, 72.5 | 0.42 to 0.45 | 8.5 to 10.1 | 0.17 to 0.20, 2.5 to 4.2 |
| 577b56e | 119, 117, 118 | 1.59 to 1.64 | 28 to 30 | 0.12 to 0.18, 1.0 to 1.2 |
| Dask distributed, with P2P | 173, 176, 176 | 1.56 to 1.65 | 52 to 54 | 0.56 to 0.61, up to 23.9 |

That is 3.4 times Dask's speed at the median, and 2.8 at worst. Faults cost 1.25 times at the median, and the worst run 1.40 times, or 21 s. Reruns were 3% in the first.

## Where a machine's seconds go

Means over the 48, in each row's median run. The first two rows are of the first set, and the others of the second.

| | Night | Executors | Worker's process | The network's own work | Taken by the host | Idle |
|---|---|---|---|---|---|---|
| Dask | 104 | 41.4, with its worker | | 25.0 | 10.9 | 27.7 |
| 577b56e | 77.0 | 15.1 | 18.9 | 23.3 | 11.4 | 8.5 |
| Crews alone | 46.5 | 11.4 | 7.6 | 8.2 | 3.2 | 16.5 |
| With the five | 36.3 | 12.2 | 7.0 | 6.5 | 2.9 | 7.9 |

**How far the limit is.** The tasks' own arithmetic is 5.5 to 9.1 s by five estimates, so the night is 6 to 9 times its floor, against an aim of 2. But 27 GB must cross the network,
and the worker, the tunnel and the host together take about 0.35 s of every machine for each GB. So about 15 s is the least that these machines allow. Of the other 21:

- 8 s are idle, mostly at the end. The largest job is a fifth of the night and gets an equal share, so its second pass runs alone. Fair shares rule out favouring it.
- 7 s move the other 19 GB: partial results, copies, and thefts in that second pass.
- 6 s are the executors' own. In a profile a quarter of their time went on storing results. [The yardstick](yardstick.md#how-far-the-limit-is) has what was tried.

## Wrong guesses

- **The first three runs were quicker than the next three** (39 to 48 s) for the wrong reason. The driver built each job before its client was open, so no rechunk was an exchange,
  and Dask would not have used P2P either.
- **That the number of workers on an exchange should be capped.** A merge that waits at the head of the shared queue would hide every other exchange of its graph. It was not built.

## What is left

- One very slow machine added 13 s to the run of 63.9. Its tasks were taken by others, who then waited for its link.
- One user's anomaly in 4 MB chunks still moves 56 GB for its 40, where sixty users' move 18.
- Shares over 30 s are asserted only in the simulator. On one machine, three users get theirs to within 1%.
