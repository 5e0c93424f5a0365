# Where the nights on one machine lose their time

## The problem

[Beside e273d4d](beside-e273d4d.md), the real night showed no gain, and 80 GB took 0.8 of the time against a target of 0.4. We sampled every process and timed every batch, in smaller nights on nine cores of a busy machine. Figures are single runs unless it says otherwise.

## The real night is a cold start

With 24 users on six workers it took 25.5 s, or 153 slot-seconds:

| Slot-seconds | |
|---|---|
| Waiting for numbagg's kernels, three quarters of it for the median's | 40 |
| Waiting for fork servers to import libraries, 4 to 5 s on each worker | 30 |
| Idle, mostly while `hot-spells` ended | 30 |
| Importing xclim, 2.5 s for each executor | 11 |
| Compiling one function of xclim's | 6 |
| The tasks, with storing their results and some imports | 31 |
| Between batches | 5 |

Clients took under two processor seconds in all to compile and submit their graphs. Building one `hot-spells` takes its client 5 s, in which xclim compiles that same function.

**We had blamed xclim's kernels, and its import cost more.** xclim sets pint's application registry, so [the rule that carries a registry](bug-v16-pint.md) imported it in each of such a client's executors. Only one task in those graphs names any code beyond NumPy, Dask, xarray and Zarr.

| Option | Outcome |
|---|---|
| Import the registry when it is first touched | Not built. That may be in the middle of its own import, or in two threads at once |
| Preload xclim | Not built. It would change every user's registry |
| **Import it just before the first unpickling of anything but plain arithmetic and data** | Kept. Opening graphs fell from 11 slot-seconds to 0.4. One executor still imports it |
| Idle veterans go before cold workers in any graph that has had a slow task | No gain on top of that, in three pairs with sixty users |
| ... in any graph, and with imports left out of tasks' times | No better, in one run |
| [Replace the median's kernel, and other reductions](shortcuts.md) | Taken out: libraries' arithmetic is left as it is |
| **Begin that kernel as soon as a second client names xarray** | Kept. It began 1 s into the night, where it had begun at up to 3 |
| **No garbage collection in the compiler** | Kept. 11.4 and 12.1 processor seconds against 12.8 and 13.7, for 57 MB |
| A task that waits for a kernel gives up its slot | Not built. It needs both cores to know of such runs |

With the three that were kept, that night took 17.5 s, on a less busy machine. [Alternating runs](beside-e273d4d.md#after-the-work-on-cold-starts) are the better measure. The two rules for veterans were tried only with the shortcuts in, so their times are left out. The names that count as plain are in `graph/recipes/known_code.py`. Any function sent by value, any other module and any quantity brings the registry first.

**The late import first gave wrong units, with no error (F26).** We took unpickling to be the only way into an analyst's code, but the search for missing mounts imports modules too. 49c8a47f mends that. Anything else that comes to import them must apply the registry first.

## The night of 80 GB is tasks and new pages

With 27 GB on two workers of four slots, it took 12.6 s:

| Processor seconds, of 100 | |
|---|---|
| Inside tasks, with 10 in the kernel. Dask's and numbagg's means are 21 | 49 |
| Storing 32 GB: new pages; the copy | 16; 4 |
| Encoding, decoding and passing values on; fingerprints | 5; 1 |
| The rest in executors, with their starts and every per-task check | 4 |
| The workers' own processes, whose profile is flat | 11 |
| The median's kernel, which this night never uses | 4 |
| The scheduler; the clients | 3.5; 1.6 |

**New pages cost by the night's peak.** Storing a chunk cost 2.6 to 2.9 s a GB while the store first grew, 0.3 to 0.5 while it stayed under an earlier peak, and 1.7 as it passed that. This bears out [the guess about the host](night-account.md#a-larger-night). The peak is the largest anomaly's input, which any order must hold.

Tasks and the pages for what they store are 65 of the 100. So with no other cost and no idle slot, this night would take 0.64 of its time. A target of half its time is out of reach while tasks stay as they are.

On one worker of seven slots, batches filled 87% of the slots' time. Between a batch's end and the next one's start lay 3.9 ms, or 9%. Executors' starts took 2%, and 2% was idle.
Sending a slot its next batch ahead would hide that 9%, and was not built. Batches of 50 ms in place of 15 won two pairs of three and lost one, with the shortcuts in, and were not kept.

## The round trip

Three pairs had shown it 35 to 53% slower than on e273d4d. We timed seven versions in random order, six times, on a machine that ran nothing else. Cells are the median and the range, in milliseconds.

| | 16 workers | One worker, with every process on one core |
|---|---|---|
| e273d4d | 4.6 (4.0 to 6.9) | 4.4 (3.3 to 5.0) |
| Five versions between, medians | 4.7 to 5.5 | 3.7 to 4.3 |
| 9755b52e | 5.5 (4.3 to 6.7) | 4.4 (3.2 to 6.1) |

**No step shows, and one version's runs differ by 1.7 times,** with every process slower alike. Counts of calls are steadier: 9% more in the scheduler, 10% in the worker and 17% in the executor.
The largest additions are rules against wrong answers: the look for edited modules, the script's globals, and the survey of the graph's code. None is over 0.16 ms under the profiler, and none was taken off.

Giving a new graph to its user's last worker took 6.5, 5.5 and 5.0 ms against 8.4, 6.3 and 5.7. It was not kept, for want of time to see what leans on workers taking turns.

A tiny task of a shuffle makes 6% more calls in its worker and 4% more in its executor, and no more elsewhere. Graphs' turns on links and the search for subprocesses are the largest parts, at about 1% each. Nothing was won back.
