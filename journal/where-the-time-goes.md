# Where the time goes

[Later runs](the-night-at-full-size.md) have the present figures. The main job is [the lab's night](../benchmarks/README.md#the-labs-night): sixty users, twelve kinds of analysis, and data that compress 1.6 times. That page says how each figure is counted. `python -m benchmarks lab-night --profile` prints them again.

**On one machine the slots are busy, and the night takes 10 times its limit. On 100 machines they compute for a third of the time, and it takes 14 to 15 times.**

## The question for 100 machines

On one machine the lab's night keeps its slots busy, and takes ten times its roofline. That machine has no links, and its scheduler sees 57,000 tasks.
With 2.5 TB on 100 machines of 8 cores, are the machines still mostly computing, or do they wait for links, for the scheduler or for each other? The answer decides whether quicker tasks would shorten the night at all.

## The table

All runs have seed 2, and sample the executors' stacks. Every answer passed its check, and each size had one digest in all of Tidegraph's runs. Times are seconds.

| | 80 GB on one machine | 2.5 TB on 100, warm | ... on workers that had run nothing |
|---|---|---|---|
| Hardware | 3 workers of 8 slots, on 32 quiet cores of an AMD EPYC | Virtual machines of 8 such cores and 32 GB. One more has the scheduler, and four the clients | The same machines |
| Code | defe9f3b | 34cd16ee | 34cd16ee |
| **The night** | **38.2, 36.9, 39.0** | **81.4, 71.3** | **145.1** |
| **The limit** | **3.7 to 4.0**, by memory and Zarr's codec | **5.3**, by links. Memory needs 0.9 | 5.3 |
| *The run that the rows below describe* | *39.0* | *71.3* | *145.1* |
| **Phases: 50%, 90%, last** | | | |
| Clients have submitted | 0.2, 0.3, 0.5 | 1.0, 1.8, 11.1 | 1.0, 1.5, 11.1 |
| Machines have made, read and written their data | 32.4, 32.4, 32.4 | 33.7, 37.5, 38.4 | 56.3, 105, 106 |
| Machines have sent | | 59.2, 62.8, 69.8 | 122, 130, 142 |
| Machines have computed | 37.2, 37.8, 37.8 | 56.8, 60.8, 68.8 | 120, 126, 142 |
| Clients have their answers | 11.7, 25.4, 39.0 | 21.9, 44.8, 71.3 | 37.4, 102, 145 |
| **Small graphs:** median; slowest 1% | 0.04; 0.40 | 0.28; 1.2 | 0.23; 6.7 |
| **Slots' time, until 90% had computed** | | | |
| Computing | 76% | 35% | 21% |
| Sending and storing, in the worker's process | 7%, on spare cores | 7% | 6% |
| Sending, in the kernel and the network's tunnel | | 8% | 9% |
| On disk | 3% | 0 | 0 |
| Stolen by the machine's host | | 13% | 10% |
| Waiting for inputs or an executor, with tasks assigned | 20% | 30% | 47% |
| Waiting, while ready tasks were not assigned | 0 | 7% | 6% |
| Waiting for clients, or with nothing ready | 1% | 0 | 0 |
| Executors' processor seconds | 694 | 17,317 | 21,845 |
| GB fetched from peers; spilled | 5.6; 0, in the second run | 472; 23 | 928; 131 |
| **Why the last were last** | More work. The three workers end together, on the largest job, which had had only its share of the slots | Slower machines. The last two lost 36% and 51% of their time to their hosts, against a median of 8% | Slower machines. The last three lost 26 to 36%, against 6% |

The limit writes or decompresses each byte once, reads it once a pass, and compresses what is stored, at rates that were measured with all slots busy. Arithmetic is free.
On 100 machines, it is the time for the rechunks' bytes to cross links, compressed 1.6 times. With all machines sending at once, a link carried 251 MB/s at the median, and 111 to 384 from the tenth to the ninetieth.
No night had a fault. [Every table of the runs on 100 machines](../benchmarks/results/lab-night.txt) is kept.

On another such machine of 32 cores, 2cd11efb took 34.4, 34.7 and 36.7 s, in turns with 052419c6 at 36.6, 38.9 and 38.3. **So the present code is a tenth slower than the release.**
Its executors use no more processor time. In one run of each, its slots waited with tasks assigned for 25% of the time, against 15%. We did not find why.
Without the sampling, in a later set of turns, the code before the image, the recorder and the new cancelling took 34.6, 34.9 and 39.9 s, and with them 36.2, 36.6 and 36.9. Slots then waited for 13 to 14% of the time, and 14 to 16%. So those three cost about 5%, mostly as executors' processor time, and the rest may be the sampling's.
Dask distributed took 119.9 s in one run, and its small graphs 0.33 and 7.8 s. Its answers passed the same checks, but had another digest. We did not find which job differs.

## What the slots waited for on 100 machines

The night of 71 s is four stages, which hardly overlap.

| Seconds | Computing | Links, MB/s | Scheduler's core | What held it up |
|---|---|---|---|---|
| 0 to 30 | 54% | 46 | 89% | The machines' processors, of which only a fifth were idle. The median worker had about 190 tasks queued. The scheduler kept up, at 18,000 to 36,000 tasks a second, with little to spare |
| 30 to 48 | 14% | 155 | 50% | Links. Workers had tasks, whose inputs were crossing uncompressed |
| 48 to 60 | 22% | 49 | 75% | The second pass of the largest anomaly, which began only once the links had cleared |
| 60 to 71 | 2% | 6 | 27% | The tail |

**The tail is ready work that waits for a slow machine.** For the last 12 s of the 81 s night, one machine had most of the assigned tasks, and up to 2,000 more were ready. Meanwhile 88 to 98 machines had nothing.
That machine's host took 52% of its time, and it ended on the anomaly's second pass, so we take it to have held those chunks. It was never called slow, and its work was not moved or repeated. The other night ended in the same way, on another machine.

The scheduler's profile is flat: choosing tasks is 32%, recording reports 15%, and sending orders 9%. It uses 44 to 49 µs a task here. On one machine it uses 350 µs a task, or half a core, and we did not profile that.

A cold night adds 1,200 s of imports, and 2,600 s outside the sampled executors, where each worker compiles its kernels. It also fetches twice as many bytes, for a reason that we did not find.

## Where executors' processor time goes

| Seconds, by function | 80 GB, of about 625 | 2.5 TB, of 15,950 |
|---|---|---|
| Storing results: new pages; the copy | 36; 36 | **2,786**; 824 |
| Ufuncs, and other C functions that are tasks | 72 | 1,954 |
| Dask's `mean_chunk`, `moment_chunk` and `nannumel` | 71 | 1,807 |
| numbagg's kernels, for groups and quantiles | 71 | 2,024 |
| Dask's `nanquantile` | 31 | 224 |
| Dask's and flox's concatenations | 55 | 1,397 |
| Zarr: writing; reading | 72; 10 | |
| Making the data | 18 | 815 |
| Cutting for rechunks; fingerprints | 7; 9 | 286; 117 |

These are the first run at each size, warm. New pages took 17 s in two other runs of 80 GB. The kernel has 18% of the time on one machine, and 38% on the hundred.

| Seconds a GB, by kind | 80 GB | 2.5 TB |
|---|---|---|
| rolling; fronts; quantiles | 19.6; 13.3; 10.3 | 11.3; 11.8; 9.8 |
| anomaly, which has a quarter of the bytes | 8.0 | 7.6 |
| index; monthly; change; deviation | 6.6; 6.3; 5.7; 5.2 | 3.6; 5.0; 3.7; 6.9 |
| spells; variance; trend; weighted | 4.3; 4.2; 4.1; 2.9 | 7.0; 3.3; 3.0; 2.3 |

The first column includes Zarr, which is a third of rolling, index and change. xarray cuts an anomaly's second pass into single days, so the largest has 3 million of Dask's tasks.

## Pushed further: one rechunk of 600 GB

Every byte crosses a link. It took **52 s, against a limit of 14.8**, and the links gave first. They carried 130 to 210 MB/s each for 35 s, while slots computed for 6% of the time.
Sending used over three times as much processor time as computing did then. The last machine had lost 57% of its time to its host. The slowest 1% of small graphs took 3.4 s.

## The order of speed work

The savings are estimates from the stages above.

| | Work | Why here | It could save |
|---|---|---|---|
| 1 | Compress on full links, and keep links busy while the processors are | Links are nearly idle for the first 12 s, and processors for the 18 s after the first 30 | Up to 18 s of 71 |
| 2 | Move or repeat the ready work of a slow holder | It is the whole tail | 8 to 15 s |
| 3 | Fewer new pages and copies | Storing and concatenating are the largest use of executors at full size: 31%, and 20% on one machine | 7 s, and 6 s of 38 |
| 4 | Find the tenth that was lost since 2cd11efb | | 3.5 s of 38 |
| 5 | Tiles | The ufuncs and reductions that they can take are 23% of executors' time at both sizes | 5 s, and 6 s of 38 |
| 6 | The scheduler's cost for a task | It is 89% full in the first stage, so it will limit 3 and 5 | |
| 7 | Compile kernels once for a cluster | A cold night takes twice as long | Part of 70 s |

So quicker tasks alone would not shorten the full night by much: if all arithmetic were free, it would save 11 s of each slot's 71. On one machine, no item is more than a quarter, and 0.4 of the time needs nearly all of them.

## What these figures leave out

- The hundred machines had no shared storage, so their jobs made their data and wrote none. Their traffic goes through tunnels that use their cores, and their hosts are shared, so a lab's machines would differ.
- There is one seed, and only two warm nights at full size. The first of those also had its scheduler sampled by py-spy.
- Answers were checked in 144 cells or 12 chunks of each job. Every cell was held to the serial run's bits only in a night of 3 GB.
- A wait with tasks assigned is not divided between fetches, spills and executors' starts. The links' rates tell them apart only roughly.
- The clients' machines and the scheduler's are not among the hundred.

## What failed

Dask's two serial schedulers take time quadratic in the size of an anomaly's graph. Neither had finished the largest one's sample after 15 minutes. So NumPy gives those samples, in 20 s. On three smaller jobs, it agreed with Dask to 2e-7 in float32 and 8e-15 in float64.

A rehearsal on tiny maps does not always compile the kernel for quantiles on each worker. On two small machines, one core was then busy for 12 s outside any sampled executor, while the night waited. So the warm nights on 100 machines followed a whole night.
