# Where every gate stands

The gates of the large pieces of work: the scheduler (issue 14), exchanges (15), xarray (16), restarts (17) and sharing (23).
Each row has the latest figure that was recorded. Keep it up to date.

- **Met** and **missed** are of the commit named, which may be older than today's code. Placement among several graphs last changed with [crews](crews.md).
  `benchmarks/results/commits.csv` gives their order.
- **Not yet measured** means that no run has met the gate's conditions. The row then has the nearest one.
- A single figure is a single run.

| Issue | What | Gate | Latest figure | Commit | Verdict |
|---|---|---|---|---|---|
| [14](runs-of-the-rebuilt-scheduler.md) | Two silent waves, 800 workers | 5% rerun; 1.25x the ideal | 0.53%; 1.10x | 45ce171 | Met |
| 14 | The same with 1 MB values and a history of ten times the memory | 15% rerun | 800 workers on 100 machines: stencil 0.86%, random graph 1.7%. Workers of the latter outgrew their limit, [for a cause since mended](transfers.md#what-an-idle-connection-keeps) | ff887bd | Met |
| 14 | Half of the workers lost and then all, with `--checkpoint-dir` | 10% rerun | 2.3%, with the folder on a local disk | fd69096 | Met. Not tried on a network file system |
| 14 | `--checkpoint-dir` without faults | 10% slower | 2% faster, likewise | 0a3a697 | Met, likewise |
| 14 | Steady deaths: many outputs, and a random graph | End, within 2x the calm time | 1.26x and 1.02x | fd69096 | Met |
| 14 | The night, with a death every 5 s | Finishes; 15% rerun | 2,900 s; 1.5% | c6d81b6 | Met |
| 14 | The scheduler's processor time, 800 workers | 40 µs a task; slots 95% busy | 132 and 125 µs; 88.6% and 94.6% | 45ce171 | **Missed** |
| 14 | Partial results moved in a reduction, 48 workers | 5 a worker | 5.08, 5.00 and 5.19. [A second design](rebuilt-scheduler.md#bytes-of-a-reduction) was worse | 5481986 | **Missed** |
| 14 | The storm: 40,000 keys, 300 peers | Messages grow with workers | One report a peer when the holder is killed. No figure at this size for a frozen one | e86efc0 | Met |
| 14 | The soak passes on the new core | No failure | CI's 30 million transitions pass. So do the five seeds that [failed beyond them](inner-values.md#the-soak-since): one for a fault in the system, and four for flaws in checks | Every run of CI | Met |
| 14 | Chaos passes on the new core | No failure | CI's short run passes. The default one now keeps promise 4, but [two errors named the wrong task](crowds.md#the-whole-default-run). That is mended, and the run is to be repeated | ab4bba3 | **Missed** |
| 14 | The planted bugs are caught on the new core | All | 147 of 147 in the cores, and 48 of 48 outside them. Four more are for the model checker's hunt, which CI does not run | Every run of CI | Met |
| [15](../docs/machines.md#rechunks-and-joins) | Rechunk and median of 25, 50 and 200 GB, 48 machines | Faster than Dask | Medians of 19, 35 and 151 s against 30, 48 and 218. Dask's runs were on earlier machines, and it finished two of three at 200 GB. Its one new run, of 25 GB, took 31 s | 810ebea | Met |
| 15 | A skewed join of 50 GB | Faster than Dask | 32 s against 94, likewise | 810ebea | Met |
| 15 | Bytes sent, over the data's | 1.3 | 0.99 to 1.04; 0.41 to 0.44 in the join | 810ebea | Met |
| 15 | Seconds a GB, from 25 to 100 GB | Grows 1.3x at most | 0.78, then 0.67 | 810ebea | Met |
| 15 | A tenth killed at three quarters | 1.3x the calm run | 1.15x: 40.6, 40.5 and 40.4 s against 35.0 and 35.4 | 810ebea | Met |
| 15 | A death every 10 s, through one rechunk and through five | Finishes | All six runs finished: 1.5 to 1.7x, and 1.6 to 1.9x | 810ebea | Met |
| 15 | Peak memory | Dask's | Rechunks: 0.63 to 0.94 of it. The join: 63 to 68 GB against 68 to 71, which is scaled up from 46 or 47 earlier machines of 49, and is 64 to 68 unscaled | 810ebea | Met, the join with no margin |
| 15 | 20,000 chunks in and out | First task in 10 s; 100 MB; right | 1.7 to 2.0 s; 33 MB; right | 810ebea | Met |
| [16](../docs/performance.md#two-million-xarray-tasks) | 2 million xarray tasks, to the first task | 20 s | 4.2 s | e86efc0 | Met |
| 16 | ... to the answer, over the floor | 4x | 1.8x or 2.5x, by two estimates of the floor. Only a graph a twentieth the size had its answer checked | e86efc0 | **Not yet measured** with a true floor and a checked answer |
| 16 | ... the client's memory | 1 GB | 0.41 GB | e86efc0 | Met |
| 16 | Large chunks over the floor, median | 1.4x | 1.62x | 0f90729 | **Missed** |
| 16 | Small chunks over the floor | 1.8x | Median 0.94x, on floors that may be high. Two analyses of twelve are over: 2.20x and 1.99x | 7d2bc5f | Met by the median, **missed** by those two |
| 16 | Speed against the fastest peer, worst | 0.95x | 1.70x with 1 MB chunks; 0.75x with 50 MB, where three analyses are under | 7d2bc5f, 0f90729 | **Missed** with 50 MB |
| 16 | Peak memory against Dask distributed, worst | 1x | 1.44x with 1 MB chunks; 1.19x with 50 MB | 7d2bc5f, 0f90729 | **Missed** |
| 16 | [The real night](real-night.md#results), against 577b56e and Dask | 1.5x each | One machine: 2.6x and over 3.3x. 100 machines: 1.55x and over 1.96x | c6d81b6, 5066f79 | Met. The peers ran twice, and once |
| 16 | ... against its own calm run | 1.3x | One machine: 1.05, 0.84 and 1.07x, in nights too short to meet every fault; 1.37x before. 100 machines: 0.96x | e86efc0, 5066f79 | Met |
| [17](restart.md) | The simulator crashes the scheduler at any step, and loses unsynced writes | No wrong answer or lost graph | None, in the soak's negative seeds | Every run of CI | Met |
| 17 | `make chaos` kills the scheduler 20 times | No graph lost | None lost. The run failed promise 4, as above | c6d81b6 | Met |
| 17 | 800 workers and 20 million tasks resident | Resumes in 30 s; 2% rerun; no storm | 9.8 s; none so far; 23 messages a worker. It was cut short, and an earlier try was unfinished after 720 s | e86efc0 | **Not yet measured** to its answers |
| 17 | A detached job is confirmed only once it is on disk | Never lost afterwards | [Two holes](landing.md#what-reading-the-guarantees-found) are mended. A later failure of the state's disk still loses it, loudly, at the next restart | Every run of CI | Met while that disk works |
| 17 | A detached result is confirmed only once it would survive any worker | Never lost afterwards | By reading: only its own `at_most_once` values wait for a copy. One death fails a finished job with a large unseeded result | | **Missed** |
| 17 | A real power loss | Among the runs | Three, under 1,000 workers and 2 million tasks: right, 12 to 17 s, none rerun | d683c3e | Met, at a tenth of the tasks |
| 17 | The main job without faults | 3% slower | No cost seen on empty tasks, in runs that vary by more. A round trip goes from 3.2 to 5.3 ms | 45ce171 | **Not yet measured** |
| 17 | [Model checking](model-checking.md) | Exhaustive; finds planted bugs | No model breaks a promise. It finds 29 of 34 planted bugs, and the simulator the rest | 12a8b4f, e72e57c | Met |
| [23](crews.md#on-48-machines) | Sixty users over one: bytes | 1.25x, or 5% of the data more | 0.41 to 1.04x for overlaps and anomalies. 1.3x for reductions, which is 0.4% of the data | ae4e270 | Met |
| 23 | ... and seconds | 1.2x, or 2 s more | 0.65 to 1.02x. 1.4x for reductions, which is 0.5 s | ae4e270 | Met |
| 23 | Shares over any 30 s | Within a machine; nobody under half | Asserted in the large simulator, with more users than machines, and machines of 1 and 16 slots | Every run of CI | **Not yet measured** on real machines |
| 23 | The night: bytes, speed beside Dask, faults, and small graphs' waits | | | | **Not yet measured** |

Chaos, detached results and the answers of the two large runs are matters of correctness or finishing, so their issues cannot close with them as misses.
