# The nights that 0.3.0's manual reported

These left [the manual](../docs/performance.md) when [the lab's night](where-the-time-goes.md) replaced their workloads, which are lighter. "This release" below is 0.3.0 or earlier: the runs on 100 machines were recorded at 19f300c5.
They are still the newest timings under faults. [Beside e273d4d](beside-e273d4d.md#after-the-work-on-cold-starts), by medians, tiny tasks were 1 to 18% slower and a round trip 9 to 20%. Large chunks needed up to 10% more memory, and 30% in a rechunk.

## The night

Sixty users submit xarray jobs at once: anomalies, rechunks, reductions and overlaps, with sizes that fall as 1/rank, in chunks of 33 MB and 4 MB.
The workers generate the data, and its arithmetic alone would take 6 to 10 s, depending on the processors. Each virtual machine has 8 cores and 32 GB,
and an encrypted link that carries 200 to 400 MB/s. Meanwhile another user times a graph of nine tasks.

| Machines | Data | Faults | Seconds | Small graph, median | Code |
|---|---|---|---|---|---|
| 30 | 750 GB | None | 31, 29, 34 | 0.2 s | This release |
| 30 | The same | A fifth destroyed, one link at 3 MB/s, and the scheduler killed within their lease | 64 | 0.2 s | Earlier in this release |
| 30 | The same | One link at 3 MB/s, one machine that keeps pausing, and a kill every 5 s | 44 | 0.2 s | Earlier in this release |
| 30 | The same | None | 69 | 0.8 to 1.5 s | e273d4d |
| 100 | 2.5 TB | None | 48, 56, 58 | 0.3 to 0.5 s | Earlier in this release |
| 100 | The same | A fifth destroyed, one link at 3 MB/s, then the scheduler killed | 69 | 0.3 s | Earlier in this release |
| 100, slower | The same | None | 70, 64, 76, 72 | 0.3 to 0.4 s | Earlier in this release |
| 100, slower | The same | Those three | 119 | 0.3 s | Earlier in this release |
| 100 | The same | None | 198 | 5 to 10 s | e273d4d |
| 100 | The same | A fifth destroyed, then the scheduler killed | 219 | 4 to 6 s | e273d4d |

e273d4d is the previous release, run with eight workers a machine, on other machines of the same kind.
The target of 35 s on 30 machines is met, and that of 50 s on 100 by one run. On 100, the slowest small graph took 1.4 to 10 s. [Processors and links mostly take turns](crowded-links.md).

```sh
python -m benchmarks fleet-shared-night --workers 3 --slots 8 --total 80GB --record runs.jsonl  # or --cluster-file
```

## Nights on one machine

The two releases took turns on 32 cores, and Dask ran earlier, on a like machine. The first row is the command above, with `--workers 24` for e273d4d. In the others, sixty users run twelve analyses of stored data on 16 cold workers.

| Seconds | This release | e273d4d | Dask distributed |
|---|---|---|---|
| 80 GB on 24 slots | 26, 27, 25 | 35, 32, 31 | |
| Analyses, calm | 25, 24, 19 | 34, 31, 25 | 46, 47, 44 |
| Analyses, with a fault every 5 s | 29, 24, 24 | 29, 28, 46 | 178, and twice cut off at 200 |

The analyses mostly time [cold starts](cold-nights.md), and their median wait is no shorter than on e273d4d. On a busy host, earlier code took up to 48 s.

```sh
python -m benchmarks real-night --engines tidegraph,dask --scale 0.25 --timeout 200
```

## Many small machines

**No graph has finished on 1,000 machines.** These are [single runs](a-thousand-machines.md) on up to 498, of one core each.

| Workers | Graph | Faults | Seconds |
|---|---|---|---|
| 996 | A stencil of 2 million tasks of 100 ms | A tenth destroyed, and a tenth cut off for 45 s | 272, or 1.23 times the work |
| 896 | A rechunk of 250 GB | None | 103 |
| 301 | 300 peers fetch from the holder of 40,000 values | The holder killed | 6.8 after that |

The rechunk spends half of its time before merges flow, and healthy workers were isolated 159 times. That still happens among 80 crowded workers. Prefer few workers of many slots.
