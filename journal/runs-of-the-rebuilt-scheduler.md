# The rebuilt scheduler on real processes

These runs compare the rebuilt scheduler with 577b56e, the last commit of the first round, on an
otherwise idle 32-core machine. Every run is listed, and every run that finished gave the serial
answer. Most large rows have one run, so they show no spread.

Each command follows `python -m benchmarks`. Both commits ran the newer commit's `benchmarks/`
folder, each in an environment of its own, installed with `constraints.txt`.

## Waves with 1 MB values, on many machines

**On 800 workers both shapes are right, and rerun 0.86 and 1.7%.** The first try failed: the workers outgrew their memory limit, and their machines killed them.

The first runs are of befa510, one each, and are in `benchmarks/results/waves.jsonl`. Eighty virtual machines of 2 cores and 8 GB had ten or five workers each, with TLS,
`--memory-limit 200MB`, `--no-share-memory` and a `--machine` of their own. Each graph had 500 layers, four tasks of 100 ms wide for each worker, so its history was
ten times the workers' limits. A wave froze a random tenth of the first workers for good, within a few seconds. Reruns were counted inside the tasks.

```sh
fleet --workers 800 --tasks 1600k --width 3200 --size 1MB --shape stencil --trace FILE --census 7787
fleet --workers 400 --tasks 800k --width 1600 --size 1MB --shape random-layers --trace FILE --census 7787
```

| Workers | Shape | Waves, at the share done | Outcome | Rerun | Sent | Spilled |
|---|---|---|---|---|---|---|
| 800 | Stencil | 47%; the second was never due | **Stopped by hand** after 363 s, at 52%, with 531 workers active | 118,000 by then: 7.4% of the graph | 1.6 TB | 1.6 TB |
| 800 | Random | | Not run: it has more peers, and the same machines | | | |
| 400 | Stencil | 58 and 70% | Right, in 310 s | 0.83% | 1.0 TB | 1.2 TB |
| 400 | Random | 50 and 71% | Right, in 459 s | 2.9% | 2.9 TB | 1.3 TB |

**A worker keeps about 1 MB for each open socket.** On 800 workers, one machine's workers had about 295 sockets and 285 MB each after 90 s. Another's had 780 and 860 MB after 290 s.
The first was killed at 174 s, and 54 had died before the wave. In all, 189 died so. The runs on 400 had the same fault, and room for it: at the first wave the median worker had
290 sockets and 270 MB in the stencil, and 790 and 840 MB in the random graph. So **no run kept to its limit**, and values went to disk although a worker's share of them was under 20 MB.

The likely cause is that a TLS connection's buffers keep their largest size. The fetcher keeps 256 to 1,024 connections, on the belief that each costs 60 kB.
Tried with uvloop alone, an idle connection's two ends held 76 kB after 100 bytes, and 2 MB after one value of 1 MB.

A stencil's worker should also have a handful of peers, not hundreds. On 800 workers, 39,000 thefts and 157,000 backups had been made in the first 350,000 tasks, before any loss. Which of them opens the sockets was not established.
The machines' processors were nearly full in that run and in the random graph's, so those times say little.

ff887bd [bounds those buffers](transfers.md#what-an-idle-connection-keeps). It ran on 100 such machines, with eight workers each, one run of each shape:

| Workers | Shape | Waves, at the share done | Outcome | Rerun | Sent | Spilled | Fullest machine |
|---|---|---|---|---|---|---|---|
| 800 | Stencil | 54 and 69% | Right, in 378 s | 0.86% | 1.9 TB | 2.5 TB | 4.5 GB |
| 800 | Random | 50 and 70% | Right, in 894 s | 1.7% | 5.7 TB | 2.5 TB | 7.3 GB |

Only the 160 frozen workers were given up. A worker had about 100 sockets, but those of the random graph **still grew to 750 MB**, since closed connections waited for the
garbage collector. That was mended afterwards, and has been shown only in a test. With so small a limit the processes alone pass the mark for spilling, so nearly every value went to disk.

## The last runs

These replace the verdicts below, which are of the first runs.

| Command | Commit | Measured | Verdict |
|---|---|---|---|
| `waves --losses silent` | 45ce171 | 216 s; 1.10x the ideal; 0.53% rerun | Met |
| `scheduler-cost --layers 75`, then with `--keep-state` | 45ce171 | 132 and 125 µs; 88.6 and 94.6% busy; 34.0 and 31.8 s | **Missed** |
| `reduction-bytes` | 45ce171 | 5.33 and 5.08 a worker. A limit of 80 s cut off the third | **Missed** |
| `storm --keys 40k --faults killed` | e86efc0 | One report a peer; a stall of 90 ms; right 7.0 s after the fault. 284 of 300 peers had a fetch open | Met |
| The same with `frozen` | e86efc0 | The right answer came before the holder was declared dead. The benchmark expected a death, and crashed. It now waits for one | **No figures** with 300 peers. With 10 and 4,000 keys: two reports a peer, and the answer in 5.8 s |
| `restart --cut-short 20` | e86efc0 | Work resumed in 9.8 s, with 16 messages to each worker and 7 from it. None recomputed, by the scheduler's count. A stall of 382 ms | Met, but **not run to its answers** |
| `parts.state_costs overhead` | 45ce171 | 300,000 empty tasks: 3.10, 3.18, 3.25 s without a state, and 3.14, 3.25, 2.84 with | No cost seen, in runs too noisy to show 3% |
| `parts.layers` | e86efc0 | First task in 4.2 s, the answer in 36.6 s, 0.41 GB in the client | Met |

**The restart's graphs are slow.** In the 20 s after resuming, ten stencils of 10 ms tasks advanced at 6,273 tasks a second, where 800 slots could do 80,000.
In the 20 s before the kill they did about 11,000. A run on 7d2bc5f that was to go to the end resumed too, and was unfinished after 720 s. The cause was not sought.

**The large graph's floor is an estimate.** Its serial run did not end in 850 s. `large-graph --scale 0.05` was right and had a floor of 1.04 s, which makes 20.8 s
and a ratio of 1.8. By [the earlier estimate](layers.md) it is 2.5.

**Everyday figures** on 45ce171 are in `benchmarks/results/everyday.csv`, from the commands [below](#everyday-figures), with `--repeats 5` for `compare`.
Work on data is 22 to 48% quicker than on 577b56e. Four figures **miss** the 5%: the stencil by 6%, small graphs' median and p99 by 10 and 6%,
and the peak of a climatology in 1 MB chunks by 14%. Only the last is outside the noise. Two more turns, with 8 B values throughout, were noisier still:

| Thousand tasks/s | 577b56e | e86efc0 |
|---|---|---|
| Tree | 148, 167 | 236, 146 |
| Stencil | 80, 91 | 117, 81 |
| Shuffle | 105, 119 | 132, 118 |
| Random | 94, 79 | 105, 90 |

**The analyses with 1 MB chunks** ran on 7d2bc5f, and are in `yardstick.csv`. Their floors come from eight serial runs at once, and so may be high.

## The gates

| What | Gate | Measured | Verdict |
|---|---|---|---|
| Two silent waves, 800 workers | 5% rerun; 1.25x ideal | 0.072%; 1.12x | Met |
| The same with 1 MB values, ten times the cluster's memory | 15% rerun | Stencil 0.97%; random 1.6% | Met on 40 workers; not measured on 800 |
| Half of the workers lost, then all, with `--checkpoint-dir` | 10% rerun | 2.3% | Met, on a local disk |
| `--checkpoint-dir` without faults | 10% slower | 2% faster | Met, on a local disk, in a run of 43 s |
| Steady deaths | 2x the calm time | 1.26x and 1.02x | Met |
| The night, with a death every 5 s | 15% rerun | | Not measured here |
| The scheduler's processor time, 800 workers | 40 µs a task; 95% busy | 109 and 123 µs; 94.1 and 91.0% | **Missed** |
| Partial results moved in a reduction, 48 workers | 5 a worker | 5.21 and 5.96 | **Missed** |
| The storm | Messages grow with workers | | Not measured here |
| Everyday figures | No more than 5% worse | Empty tasks 9 to 14% slower; a rechunk takes 3.4 times as long; a join 18% more memory | **Missed** |

## Losses

The old commit was not run again: it had rerun 112% of the silent waves, in 2.5 times the ideal, and
did not finish under steady deaths. On fd69096:

| Command | Workers | Struck | Seconds | Over the ideal | Rerun, % |
|---|---|---|---|---|---|
| `waves --losses silent --timeout 330` | 800 | 160 | 218 | 1.12 | 0.072 |
| `waves --losses half-then-all --layers 225 --checkpoint-dir DIR --timeout 210` | 800 | 1,200 | 115 | 1.26 | 2.32 |

The first has 1.44 million tasks, and the second half as many. `DIR` was on the machine's own disk,
so this says nothing of a network file system.

| Command | Calm, s | Deaths | With deaths, s | Ratio | Rerun, % |
|---|---|---|---|---|---|
| `steady-deaths --cases outputs --timeout 90` | 20.1 | 6 | 25.4 | 1.26 | 22.5 |
| `steady-deaths --cases random --timeout 110` | 48.0 | 9 | 48.8 | 1.02 | 1.35 |

These two ran side by side, with eight workers between them. Then, on 0a3a697:

| Command | Workers | Struck | Seconds | Over the ideal | Rerun, % |
|---|---|---|---|---|---|
| `waves --losses none --layers 100 --checkpoint-dir DIR --timeout 90` | 800 | 0 | 42.7 | 1.06 | 0 |
| `waves --workers 40 --size 1MB --memory 200MB --layers 500 --timeout 340 --shape stencil` | 40 | 8 | 237 | 1.08 | 0.967 |
| The same with `--shape random` | 40 | 8 | 244 | 1.11 | 1.64 |

The first took 0.979 times as long as the same graph without the folder. The other two ran side by
side. A trial of the last command on 22b7fd7, with 6 workers and 60 layers on a
saturated machine, lost 2 workers, reran 15.3% and took 1.61 times the ideal.

## The scheduler's processor time

`scheduler-cost --layers 75 --timeout 120`: 800 workers and 240,000 tasks, half the default.

| Commit | Seconds | µs a task | Busy from the call, % | Busy from the first task, % | Whole machine, processor seconds |
|---|---|---|---|---|---|
| fd69096 | 32.0 | 109 | 94.1 | 98.2 | 800 |
| 577b56e | 31.7 | 144 | 94.8 | 97.4 | 577 |
| fd69096 | 33.1 | 123 | 91.0 | 94.2 | 683 |

The scheduler's cost fell by 15 to 24%, and is still about three times the gate. Slots are no busier
than before. The last column includes starting and stopping the workers, and is higher on the new
commit. Nothing was rerun.

## Bytes moved by a reduction

`reduction-bytes --repeats 1`, on c85cce8, moved 5.21 and 5.96 partial results a worker, in 11.0 and
10.7 s. The old commit's recorded figure is 30.

The first attempt on each commit, the only one on 577b56e, was stopped after 80 s with no figure.
The two that finished took 42 s in all. The cause was not found.

## Everyday figures

577b56e and c85cce8 took turns, three times. Each figure of `compare` is itself a median of three.

```sh
compare --engines tidegraph --shapes tree,stencil,shuffle --sizes 8B
compare --engines tidegraph --shapes random --sizes 1kB
data --engines tidegraph --workloads climatology --chunks 1MB,100MB --total 800MB
data --engines tidegraph --workloads join,rechunk --chunks 1MB --total 250MB --memory 500MB --overflow 1
latency --tasks 500k --seconds 10
```

| What | 577b56e | c85cce8 | Change of the median |
|---|---|---|---|
| Tree, thousand tasks/s | 151.4, 127.3, 145.6 | 140.5, 138.1, 116.5 | -5.2% |
| Stencil, thousand tasks/s | 96.9, 76.3, 95.2 | 105.9, 78.0, 83.9 | -12% |
| Shuffle, thousand tasks/s | 105.7, 94.8, 93.2 | 105.6, 79.4, 95.8 | +1% |
| Random, thousand tasks/s | 77.9, 61.9, 76.1 | 72.1, 72.2, 72.4 | -5.2% |
| Climatology, 1 MB chunks, s | 6.50, 5.61, 4.86 | 6.39, 5.74, 5.27 | +2% |
| Its peak, GB | 0.895, 0.886, 0.905 | 0.918, 0.928, 0.930 | +4% |
| Climatology, 100 MB chunks, s | 3.91, 2.37, 2.40 | 2.24, 2.43, 2.28 | -5% |
| Its peak, GB | 2.68, 2.36, 2.70 | 2.32, 2.72, 2.31 | -13% |
| Join, s | 4.53, 4.17, 4.14 | 2.63, 2.53, 2.52 | -39% |
| Its peak, GB | 1.19, 1.18, 1.17 | 1.38, 1.39, 1.39 | **+18%** |
| Rechunk of 2 GB, s | 6.29, 6.03, 6.13 | 21.4, 20.8, 20.9 | **+241%** |
| Its peak, GB | 1.52, 1.47, 1.45 | 1.40, 1.41, 1.42 | -4% |
| Small graphs, median ms | 59.8, 89.4, 73.2 | 68.3, 70.3, 65.6 | -7% |
| Small graphs, p99 ms | 150, 202, 146 | 124, 110, 122 | -19% |

The rechunk's time and the join's memory are clear regressions; [the exchange's entry](exchange.md)
has the cause of the first, and its cure. The medians of the tree, the stencil
and the random graph are also more than 5% worse, but each lies inside the old commit's range, which
is 17 to 22% wide. So two of them were run again, in turns as before, with nine graphs to each figure:
`compare --engines tidegraph --shapes tree,stencil --sizes 8B --repeats 9`.

| What | 577b56e | 0a3a697 | Change of the median |
|---|---|---|---|
| Tree, thousand tasks/s | 191.7, 206.7, 202.8 | 172.6, 177.1, 173.5 | **-14%** |
| Stencil, thousand tasks/s | 111.0, 114.4, 114.9 | 103.9, 108.5, 98.2 | **-9%** |

Here the ranges do not overlap: empty tasks are slower than they were. Both commits were faster
in this sitting than in the first, so compare figures only within one table.
