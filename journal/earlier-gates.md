# The gates up to e273d4d

Verdicts are of the commit named, and `benchmarks/results/commits.csv` gives the commits' order. A single figure is a single run.
The later targets are in [a table of their own](gates.md).

| Work | What | Gate | Latest figure | Commit | Verdict |
|---|---|---|---|---|---|
| [Scheduler](runs-of-the-rebuilt-scheduler.md) | Two silent waves, 800 workers | 5% rerun; 1.25x the ideal | 0.53%; 1.10x | 45ce171 | Met |
| Scheduler | The same with 1 MB values and a history of ten times the memory | 15% rerun | 800 workers on 100 machines: stencil 0.86%, random graph 1.7%. Workers of the latter outgrew their limit, [for a cause since mended](transfers.md#what-an-idle-connection-keeps) | ff887bd | Met |
| Scheduler | Half of the workers lost and then all, with `--checkpoint-dir` | 10% rerun | 2.3%, with the folder on a local disk | fd69096 | Met. Not tried on a network file system |
| Scheduler | `--checkpoint-dir` without faults | 10% slower | 2% faster, likewise | 0a3a697 | Met, likewise |
| Scheduler | Steady deaths: many outputs, and a random graph | End, within 2x the calm time | 1.26x and 1.02x | fd69096 | Met |
| Scheduler | The night, with a death every 5 s | Finishes; 15% rerun | 2,900 s; 1.5% | c6d81b6 | Met |
| Scheduler | The scheduler's processor time, 800 workers | 40 µs a task; slots 95% busy | 132 and 125 µs; 88.6% and 94.6% | 45ce171 | **Missed** |
| Scheduler | Partial results moved in a reduction, 48 workers | 5 a worker | 5.08, 5.00 and 5.19. [A second design](rebuilt-scheduler.md#bytes-of-a-reduction) was worse | 5481986 | **Missed** |
| Scheduler | The storm: 40,000 keys, 300 peers | Messages grow with workers | One report a peer when the holder is killed. No figure at this size for a frozen one | e86efc0 | Met |
| Scheduler | The soak passes on the new core | No failure | CI's 30 million transitions pass. So do the five seeds that [failed beyond them](inner-values.md#the-soak-since): one for a fault in the system, and four for flaws in checks | Every run of CI | Met |
| Scheduler | Chaos passes on the new core | No failure | [The default run](crowds.md#the-whole-default-run) passes: 669 faults in 31 minutes. So does CI's short one | 2990a36 | Met |
| Scheduler | The planted bugs are caught on the new core | All | 147 of 147 in the cores, and 48 of 48 outside them. Four more are for the model checker's hunt, which CI does not run | Every run of CI | Met |
| [Exchanges](tables-of-many-machines.md#rechunks-and-joins) | Rechunk and median of 25, 50 and 200 GB, 48 machines | Faster than Dask | Medians of 19, 35 and 151 s against 30, 48 and 218. Dask's runs were on earlier machines, and it finished two of three at 200 GB. Its one new run, of 25 GB, took 31 s | 810ebea | Met |
| Exchanges | ... 25 GB again, since thefts were priced anew | No slower | 19.7, 18.8 and 19.2 s, against 20.3, 20.8 and 20.0 for 2990a36 | df6f7c7 | Met |
| Exchanges | A skewed join of 50 GB | Faster than Dask | 32 s against 94. Dask's runs were on earlier machines | 810ebea | Met |
| Exchanges | Bytes sent, over the data's | 1.3 | 0.99 to 1.04; 0.41 to 0.44 in the join | 810ebea | Met |
| Exchanges | Seconds a GB, from 25 to 100 GB | Grows 1.3x at most | 0.78, then 0.67 | 810ebea | Met |
| Exchanges | A tenth killed at three quarters | 1.3x the calm run | 1.15x: 40.6, 40.5 and 40.4 s against 35.0 and 35.4 | 810ebea | Met |
| Exchanges | A death every 10 s, through one rechunk and through five | Finishes | All six runs finished: 1.5 to 1.7x, and 1.6 to 1.9x | 810ebea | Met |
| Exchanges | Peak memory | Dask's | Rechunks: 0.63 to 0.94 of it. The join: 63 to 68 GB against 68 to 71, which is scaled up from 46 or 47 earlier machines of 49, and is 64 to 68 unscaled | 810ebea | Met, the join with no margin |
| Exchanges | 20,000 chunks in and out | First task in 10 s; 100 MB; right | 1.7 to 2.0 s; 33 MB; right | 810ebea | Met |
| [xarray](tables-of-one-machine.md#two-million-xarray-tasks) | 2 million xarray tasks, to the first task | 20 s | 4.1 s | df6f7c7 | Met |
| xarray | ... to the answer, over the floor | 4x | 1.53x, with the answer and the floor of a whole serial run | df6f7c7 | Met |
| xarray | ... the client's memory | 1 GB | 0.43 GB | df6f7c7 | Met |
| xarray | [Large chunks](yardstick.md#on-a-quiet-machine-at-two-sizes) over the floor, median | 1.4x | 1.53x with 800 MB; 1.22x with 3.2 GB | df6f7c7 | **Missed** at the smaller size |
| xarray | Small chunks over the floor | 1.8x | Median 1.07x. Three analyses of twelve are over, at 2.0 to 2.1x | df6f7c7 | Met by the median, **missed** by those three |
| xarray | Speed against the fastest peer, worst | 0.95x | 1.51x with 1 MB chunks. With 50 MB, 0.71x at 800 MB and 0.74x at 3.2 GB, where two analyses are under | df6f7c7 | **Missed** with 50 MB |
| xarray | Peak memory against Dask distributed, worst | 1x | 1.44x with 1 MB chunks. With 50 MB, 1.42x at 800 MB and 1.71x at 3.2 GB | df6f7c7 | **Missed** |
| xarray | [The real night](real-night.md#results), against 577b56e and Dask | 1.5x each | One machine: 2.6x and over 3.3x. 100 machines: 1.55x and over 1.96x | c6d81b6, 5066f79 | Met. The peers ran twice, and once |
| xarray | ... against its own calm run | 1.3x | One machine: 1.05, 0.84 and 1.07x, in nights too short to meet every fault; 1.37x before. 100 machines: 0.96x | e86efc0, 5066f79 | Met |
| [Restarts](restart.md) | The simulator crashes the scheduler at any step, and loses unsynced writes | No wrong answer or lost graph | None, in the soak's negative seeds | Every run of CI | Met |
| Restarts | `make chaos` kills the scheduler 20 times | No graph lost | 26 times, and none lost | 2990a36 | Met |
| Restarts | [800 workers and 20 million tasks](restart.md#at-scale) resident | Right; 2% rerun; no storm | Every answer right; 0.01%; 6 to 10 messages a worker | df6f7c7 | Met |
| Restarts | ... work resumes | In 30 s | 31.3 and 27.6 s after power cuts, on 16 machines. 9.8 s after a kill, on one | df6f7c7, e86efc0 | **Missed** in one of the two |
| Restarts | A detached job is confirmed only once it is on disk | Never lost afterwards | It now [outlives a disk that fails for a while](restart.md#when-the-disk-fails). It is lost, loudly, if the scheduler also ends before that disk works again | Every run of CI | Met, but for those two faults together |
| Restarts | A detached result is confirmed only once it would survive any worker | Never lost afterwards | [It waits for a second copy](landing.md#a-detached-jobs-results), if any worker can take one | Every run of CI | Met |
| Restarts | A real power loss | Among the runs | Both restarts under 20 million tasks | df6f7c7 | Met |
| Restarts | The main job without faults | 3% slower | [The calm real night](restart.md#what-it-costs): 2.3% by the medians of eight runs each, which vary by a tenth. A round trip goes from 3.2 to 5.3 ms | c4eb458 | Met by the medians |
| Restarts | [Model checking](model-checking.md) | Exhaustive; finds planted bugs | No model breaks a promise. It finds 29 of 34 planted bugs, and the simulator the rest | 12a8b4f, e72e57c | Met |
| [Sharing](crews.md#on-48-machines) | Sixty users over one: bytes | 1.25x, or 5% of the data more | 0.32 to 1.12x for overlaps and anomalies. 1.3x for reductions, which is 0.4% of the data | df6f7c7 | Met |
| Sharing | ... and seconds | 1.2x, or 2 s more | 0.62 to 0.98x. 1.4 to 1.5x for reductions, which is under 1 s | df6f7c7 | Met |
| Sharing | Shares over any 30 s | Within a machine; nobody under half | Asserted in the large simulator, with more users than machines, and machines of 1 and 16 slots. Three users on one real machine get theirs to within 1% | Every run of CI | Met. Not measured on many real machines |
| Sharing | [The calm night](shared-night.md#the-gates): bytes over the data's | 0.6 | 0.31 to 0.36 | df6f7c7 | Met |
| Sharing | ... speed beside Dask | 2x | 3.4x: 47 to 64 s against 173 to 176 | df6f7c7 | Met |
| Sharing | ... over the floor | Report it | 6 to 9x | df6f7c7 | |
| Sharing | ... small graphs' waits, and the median user's | No worse than 577b56e | 0.13 s and at worst 1.0, against 0.17 and 1.2; 9 s against 29 | df6f7c7 | Met |
| Sharing | The night with a kill or a freeze every 10 s | 1.3x, or 20 s more | 60, 65 and 73 s: 1.25x at the median, and 1.40x at worst | df6f7c7 | Met by the median |
