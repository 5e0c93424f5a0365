# The night on a hundred machines

## The questions

**Before the speed work.** The fixes for the night's collapse and the cap on merges have met only the simulator and one machine. Do they end the tail of merges on 100 machines? Where do the scheduler's 65 processor seconds go, when a replay of its core explains 30? What do workers' own processes and sixty clients' executors cost each machine? One machine cannot say, since it has neither the links nor the scheduler's load. The scripts are first tried on five machines.

**After it.** How long does the night take in turns with f2495060 on the same machines, calm and with the scheduler on 40% of a core? Is any value lost, or any healthy worker isolated?

**For 1,000 workers.** Does the stencil of 2 million tasks, with a fifth of the workers cut off, still fill the scheduler's core?

## The nights

2.5 TB with seed 11, on 100 virtual machines of 4 cores and 16 GB. The scheduler had one more, and the clients two of 8 cores. Both commits' clusters ran side by side, and took turns in this order. All clients began within 0.4 s of each other.
Every night had 60 right answers, and the digest 5df74879502d. [All their tables](../benchmarks/results/lab-night.txt) are kept.

| Night | Code | Seconds | Processor seconds: executors; scheduler | Small graphs: median; slowest 1% |
|---|---|---|---|---|
| On new workers | 0c05e4e3 | 91.8 | 13,416; 54 | 0.30; 3.6 |
| | f2495060 | 118.1 | 15,520; 73 | 0.20; 4.2 |
| Calm | 0c05e4e3 | **55.7** | 9,608; 36 | 0.37; 2.7 |
| | f2495060 | 70.1 | 12,802; 59 | 0.44; 3.1 |
| | 0c05e4e3 | **62.3** | 9,466; 39 | 0.30; 0.93 |
| The scheduler on 40% of a core | 0c05e4e3 | 69.7 | 9,761; 28 | 0.52; 2.3 |
| Calm | f2495060 | 67.0 | 12,358; 44 | 0.38; 1.8 |
| | 0c05e4e3 | **65.3** | 9,420; 35 | 0.32; 1.1 |
| A fifth cut off at 20 s, and the scheduler killed at 40 s | 0c05e4e3 | 83.8 | 10,151 | 0.29; 1.5 |

The scheduler was held to its share by stopping it for the rest of each tenth of a second. f2495060 was not run so here, nor under faults.

| Target | Result |
|---|---|
| 50 s, or two thirds of f2495060's time | **Missed.** The median is 62 s, which is 0.91 of f2495060's on these machines |
| 30 processor seconds of the scheduler | **Missed,** at 35 to 39. There are 230,000 tasks for 920,000, but a frame costs as much as before |
| Small graphs' slowest 1% in 1 s | **Missed,** but for one night of three |
| A slow scheduler costs 2.2 times at most, and loses no value | Met, at 1.1 times. One worker was isolated for a while |
| No healthy worker isolated in three calm nights | **Not shown.** Two of the three isolated workers, and gave up 188 and 18 values. The one machine that we identified lost 143 of its 250 processor seconds to its host |
| A cold night and peak memory no worse | Met for the cold night. The median machine's peak was 10.2 GB for 10.4, but more was spilled: 78 to 91 GB, for 57 and 72 |

## One machine

The night of 80 GB with Zarr and seed 14, which nothing was tuned to, on 32 quiet cores. The commits took turns, and gave one digest.

| | f2495060 | 0c05e4e3 |
|---|---|---|
| Seconds | 36.0, 33.5, 31.9 | 20.3, 20.5, 19.8 |
| Processor seconds: executors; the scheduler | 614 to 684; 15 to 18 | 405 to 422; 8 |
| Small graphs' slowest 1% | 2.6, 1.3, 1.0 | 1.4, 1.2, 0.7 |
| Peak GB, of which 11 were there at the start | 29.4, 30.2, 30.7 | 31.4, 32.3, 32.4 |

So it takes 0.61 of the time, which meets the target, and is 4.4 times its limit. **Peak memory is 2 GB worse,** and the cause was not found.

## Where the time goes

[The table before the speed work](where-the-time-went-on-f2495060.md) says how these are counted. Times are seconds.

| | The quickest | The slowest calm one | f2495060's quicker |
|---|---|---|---|
| **The night** | **55.7** | **65.3** | **67.0** |
| The limit: the rechunks' bytes over links of 251 MB/s | 5.3 | 5.3 | 5.3 |
| Clients have submitted: 50%, 90%, last | 2.8, 4.4, 6.4 | 2.7, 3.9, 6.8 | 2.8, 4.5, 7.6 |
| Machines have sent | 48, 49, 53 | 57, 58, 61 | 63, 64, 65 |
| Machines have computed | 50, 51, 55 | 57, 60, 65 | 60, 62, 67 |
| Clients have their answers | 24, 47, 56 | 24, 44, 65 | 23, 55, 67 |
| Until 90%: computing | 47% | 39% | 50% |
| ... sending, in the worker's process | 11% | 10% | 10% |
| ... sending, in the kernel and the tunnel | 17% | 14% | 15% |
| ... on disk; stolen by the host | 0; 6% | 0; 6% | 0; 6% |
| ... waiting, with merges ready or fetching | 14% | 23% | 8% |
| ... waiting for clients, or with nothing ready | 5% | 8% | 10% |
| The processors are full until | 33 | 33 | 45 |
| Why the last were last | Two machines that lost half their time to their hosts | The merges of the rechunk of 178 GB. The last two machines lost a quarter and a third | The same merges |

## What stands in the way of twice the limit

**The tail did not end, and it may have grown.** Computing now ends at 33 s, for 45. But the largest rechunk makes its last split only then, and its merges took 22 to 32 s more, against 22 and 25 on f2495060. In the slowest night a link carried 20 to 100 MB/s meanwhile, and most processors idled.
Every merge needs a piece from every holder, so all wait for the slowest machine. Two of the changes may make that worse, and neither was timed alone here. [Packing](packed-transfers.md) asks more of a starved holder's processor. And the cap on merges leaves a worker fewer fetches to overlap with the slow one.
A rechunk alone, on machines of which one is starved, with and without each, would tell.

**Without any tail the night would take 38 s.** That is 15,400 processor seconds on 400 cores: 9,600 in executors, and 5,800 for sending 413 GB, of which three fifths are the kernel's and the tunnel's. The limit counts neither. In executors, the largest items are new pages, the ufuncs themselves, numbagg's groups and quantiles, and making the data.

**A new worker compiles numbagg's kernels** for up to half a minute, often in all its slots at once. That is most of the cold night's 30 s more.

## What failed

- In two earlier nights, half of the clients began 16 and 29 s late, since they were not ready at the agreed time. They gave only profiles. The later nights wait until all are ready.
- In those two, the libraries were in a folder of their own on the path, and a client's first submission scanned them as its analyst's code. That doubled its cost, which is otherwise 0.8 s.
