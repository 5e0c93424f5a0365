# One graph at a time

These ran on a 32-core AMD EPYC virtual machine, on code from before 0.4.0, so they have left [the manual](../docs/performance.md).

Twelve xarray analyses of up to 800 MB, on four workers of one slot, beside Dask distributed, Dask's threads and Frisky. The *floor* is the time of their arithmetic alone. Figures are ratios of the medians of three runs.

<!-- table: yardstick_gates -->

| Chunks | What | Figure | Code of |
| --- | --- | --- | --- |
| 1 MB | Small chunks over the floor, median | 1.13 | 2027-01-08 |
| 1 MB | Speed against the fastest peer, worst | 1.55 | 2027-01-08 |
| 1 MB | Speed against the fastest peer, median | 2.32 | 2027-01-08 |
| 1 MB | Peak memory against Dask distributed, worst | 1.54 | 2027-01-08 |
| 50 MB | Large chunks over the floor, median | 1.22 | 2027-01-08 |
| 50 MB | Speed against the fastest peer, worst | 0.82 | 2027-01-08 |
| 50 MB | Speed against the fastest peer, median | 1.17 | 2027-01-08 |
| 50 MB | Peak memory against Dask distributed, worst | 1.62 | 2027-01-08 |

<!-- end -->

Tasks that do no work, in thousands a second on 16 workers. Dask and Ray ran once each, at other times:

<!-- table: throughput -->

| Graph | Tidegraph | Dask | Ray | x Dask | Code of |
| --- | --- | --- | --- | --- | --- |
| tree, 100,000 tasks, 8 B | 185, 207, 137 | 3.7 | 5.0 | 50 | 2027-01-08 |
| stencil, 100,000 tasks, 8 B | 95, 113, 77 | 2.7 | 4.2 | 35 | 2027-01-08 |
| shuffle, 100,000 tasks, 8 B | 116, 126, 91 | 3.7 | 4.4 | 31 | 2027-01-08 |
| random, 100,000 tasks, 1,000 B | 71, 87, 66 | 2.2 |  | 33 | 2027-01-08 |

<!-- end -->

```sh
pip install -c constraints.txt -e '.[bench]'
python -m benchmarks arrays --scale 0.25 --workers 4 --engines tidegraph,dask,threads,frisky --repeats 3 --at-once 6 --timeout 90
python -m benchmarks compare --engines tidegraph,dask+lean,ray --shapes tree,stencil,shuffle --tasks 100k --sizes 8B
python -m benchmarks compare --engines tidegraph,dask+lean --shapes random --sizes 1kB
```
