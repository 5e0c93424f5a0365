# Where every target stands

The targets set for the work since e273d4d. [The earlier ones](earlier-gates.md) have their own table.
Each figure is the latest, and may be of older code than today's: its entry names the commit and the machine. A single figure is a single run, and many were taken on a busy machine.

## Right answers

| What | Target | Figure | Verdict | Entry |
|---|---|---|---|---|
| Known ways to a wrong answer or a lost file, with no error | None | Two: T88, after a writer is lost or on folders that take no extended attributes or are sticky, and T91, on workers that lack a mount | **Missed** | [Fences in sight](bug-t44-task-sees-the-fence.md) |
| The promises, checked by an independent tester under faults | All kept | One wrong answer (T88) in 1,271 operations and 246 faults. Crowded runs miss promise 4 (K15) | **Missed** for promises 1 and 4 | [The closing check](closing-check.md#on-9924baf3) |
| What e273d4d stored | Opens whole, or is refused untouched | Whole in seven cases, and refused untouched in four | Met | [The closing check](closing-check.md#what-e273d4d-stored) |
| The soak | 300 million transitions | It passed at 15302e16 | Met | [The long soak](the-long-soak.md) |
| What the rules against wrong answers cost the night | Measure it | 9% when calm, by medians whose ranges overlap | Measured | [Cost of the rules](cost-of-the-rules.md) |
| Dask's own suites | As many pass as on e273d4d | 7,870 of 7,887. The same 17 fail there | Met | [Dask's tests](dask-compatibility.md#counts-after-the-scheduler-was-rebuilt) |

## The night, and many machines

| What | Target | Figure | Verdict | Entry |
|---|---|---|---|---|
| The real night at a quarter of its size, calm; with faults | Time it beside e273d4d and Dask | 0.77; 0.83 of e273d4d's time, within its spread. Earlier code had 1.5x; over 7x Dask's speed | Measured | [Beside e273d4d](beside-e273d4d.md#after-the-work-on-cold-starts) |
| 80 GB on 24 slots, over e273d4d's time | 0.65 with units; 0.4 in all | 0.81 | **Missed** | The same |
| ... speed beside Dask distributed | 4.5x | 4.2x and 4.6x, at a third of the size | Not shown | [The data path](limits-of-the-data-path.md#the-night) |
| 750 GB on 30 machines | 35 s | 31, 29 and 34 s | Met | [Gathered reports](gathered-reports.md#the-question-for-30-machines) |
| ... with a fifth destroyed, a slow link, and the scheduler killed within their lease | 1.4x | 2.1x, of which 17 s was a wait that has since been removed | **Missed** | The same |
| ... the scheduler's core | 25% used | 56% | **Missed** | [The night](night-on-units.md#the-second-question-for-30-machines) |
| ... with a slow link, a pausing worker and a kill every 5 s | 1.3x the calm time | 44 s against 35 to 42 | Met | The same |
| 2.5 TB on 100 machines | 50 s | 48, 56 and 58 s. On slower machines, 64 to 76 | **Missed** by all runs but one | [Crowded links](crowded-links.md#the-question-for-100-machines) |
| ... small graphs meanwhile | p99 of 1 s | 1.4 to 1.8 s | **Missed** | The same |
| ... with a fifth destroyed, a slow link and the scheduler killed | Right; 1.4x | Right; 1.24x. Earlier code on slower machines took 1.7x | Met, in one run | The same |
| 1,000 small machines | A graph finishes | Clusters of over 500 were refused | Not shown | [A thousand machines](a-thousand-machines.md) |
| A stencil of 2 million tasks, with a tenth destroyed and a tenth cut off | 1.3x; 5% rerun; no healthy worker given up | 1.23x; 0.31%; none | Met, by 996 workers on 498 machines | The same |
| A rechunk of 250 GB | Right; no healthy worker given up | Right in 103 s, with 159 isolations. Their fix has not run at this size | **Missed** | The same |
| A holder of 40,000 values dies under 300 peers | Nothing stuck after 60 s | Done after 6.8 s | Met | The same |

## The scheduler

| What | Target | Figure | Verdict | Entry |
|---|---|---|---|---|
| 60 graphs on 10,000 scripted slots | 100,000 tasks a second on half a core; 1.25x the ideal | 39,000 on a whole core; 2.5x | **Missed** | [Gathered reports](gathered-reports.md#what-was-tried) |
| ... a small graph meanwhile; the longest stall | p99 of 250 ms; 100 ms | 2.3 s; 140 ms | **Missed** | The same |
| ... with 2 million tasks each, and deaths | 1.3x; 4 GB | 2.05x; 3.1 GB if graphs queue for `--memory-budget 3GB`, and about 11 by default | **Missed** | [Sixty large graphs](gathered-reports.md#sixty-graphs-of-2-million-tasks) |
| The stencil on 800 workers | 25 µs a task | 237 µs, against 176 on e273d4d | **Missed** | [The night](night-on-units.md#the-scheduler-under-10000-slots) |
| One task's round trip | No slower than e273d4d | 3.8, 4.8 and 6.4 ms against 4.4, 4.0 and 4.4 | **Missed** | [Beside e273d4d](beside-e273d4d.md#after-the-work-on-cold-starts) |
| 2 million xarray tasks, to the first | 3 s | 1.8 to 2.7 s for two graphs, and 7.4 s for an anomaly | **Missed** by one of three | [Starting at once](starting-at-once.md) |
| ... to the answer, over e273d4d's time | 0.4 | 0.8, on four cores | **Missed** | The same |
| 10 million tasks | Right, and in proportion | Right, in 5.1 times the time and 3.7 times the client's memory of 2 million | Met | The same |

## The data path

[One entry](limits-of-the-data-path.md) has these, and how far each limit is.

| What | Target | Figure | Verdict |
|---|---|---|---|
| Storing 4 MB values, processor seconds a GB | 0.3 | 0.05 in recycled memory, and about 1 in new pages | Met unless the store is growing |
| Moving them encrypted | 1.0 | 0.75 | Met |
| Streaming: spilled, over the input | 0.05, or 1.1 for two passes | Three cases of seven are within it | **Missed** |
| ... time, over e273d4d's | 0.5 at the median; none slower | 0.83; none slower | **Missed** at the median |
| The night from storage, beside Dask | 2x, in no more memory | 2.2x on disk and 1.5x on S3, in 1.2 and 1.1 times the memory | **Missed**, but for the disk's time |
| Twelve analyses with large chunks | 2x the fastest peer, or 1.2x the floor; Dask's memory | [Five of the twelve](beside-e273d4d.md#the-twelve-analyses); up to 1.6 times it | **Missed** |
| Tasks that wait for I/O, once warm | Dask's 6.7 s | 7.2 s | **Missed** |
| A second script's first `compute()` | Dask's 2.5 s | 4.1 s | **Missed** |
| An idle worker after a night, for each slot | 0.15 GB | 0.06 GB | Met |

## Full clusters, sick machines and flaky storage

[Sick machines](sick-machines.md) has the figures. The other entries have the designs.

| What | Target | Figure | Verdict | Entry |
|---|---|---|---|---|
| Twenty jobs that overfill the cluster, over five at a time | All answered; 1.3x | All; 0.49x and 0.58x | Met | [Room](room.md) |
| One link of eight at 3 MB/s | 1.3x | 1.22 to 1.30x for a rechunk, and up to 1.83x for the first short job of other kinds | **Missed** by short jobs | [Ballast](sick-machines.md#ballast-held-up-the-values) |
| One worker of eight keeps pausing | 1.2x | 0.95 to 1.35x | **Missed** by one job of five | The same |
| A slow processor; a slow spill disk | 1.3x | 1.15x; 1.02x at worst. One simulated stencil takes 1.35x | Met on real processes | [Processors and disks](sick-machines.md#slow-processors-and-disks) |
| A death at the end of two passes | 25% redone | 12% at worst | Met | [Deaths at the end](deaths-at-the-end.md) |
| S3 throttles for 30 s | Waited out | For Zarr and Parquet | Met | [Passing errors](passing-errors-of-storage.md) |
| A worker lacks the data's mount | Reads go elsewhere | For libraries' readers, and for own code that names the path. Not for a path from a file (T91) | **Missed** for those | [Blind workers](blind-workers.md) |
| A subprocess exhausts memory | Its task is named | It is | Met | [Subprocesses](memory-outside-the-executor.md) |
| Maps stored into shards that span the record | Through an exchange | They are | Met | [Shards](stores-into-shards.md) |
| A client is cut off or asleep | Its calls carry on | Answered after 120 and 180 s | Met | [Absent clients](absent-clients.md) |
| A restart while one worker is dead | Work resumes in 3 s | 2.5 and 2.6 s | Met | [Resuming](restart-cores.md#not-waiting-for-the-dead) |

## Analysts, administrators and maintainers

| What | Target | Figure | Verdict | Entry |
|---|---|---|---|---|
| A retry of a job that failed at 95% | A tenth redone | 5 loads of 100 | Met | [Going on](going-on-after-a-failure.md) |
| A graph pinned with `resources=` | No slower | 4.5 to 6.1 s against 5.4 to 6.6 | Met | [Pinned graphs](pinned-graphs.md) |
| All of CI on 32 cores | 15 minutes; the same verdict three times running | 13 min 47 s, 13 min 52 s and 14 min 15 s, passed running, on two versions. The next run had a test that varied | Met for time; **missed** for the same verdict | [The queue](test-queue.md) |
| The code of confinement | About half | 1,457 lines, from 1,367 | **Missed** | [Confinement](confine-by-what-is-allowed.md) |
| Lines of code | 58,300 | 71,200 | **Missed** | [One of each](one-of-each.md#a-third-search) |
| The manual | About 15,000 words | 15,100 with the README, or 16,400 if tables' bars and other marks count as words | Met | [A short manual](short-manual.md) |
