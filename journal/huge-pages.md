# Huge pages, and what an executor keeps

## The problem

With 50 MB chunks, half of an executor's processor time was the kernel's, and our peak memory was above Dask's.
`py-spy` on the executors showed two costs. Reading a Zarr chunk was 25 to 48% of the time, and half of that was page faults: numpy
asks for huge pages, but a file's bytes and a decompressor's output are plain `malloc`. Storing results and unmapping inputs was up to 28% more.

## The heap

`arrays --scale 0.25 --workers 4 --chunks 50MB`: seconds (peak GB), one run each, eight at once on a quiet machine with four cores each.
The variants are switches in the commit "Experiment: switch the heap's policies by an environment variable".

| | Before | Keep every page | Huge pages | Both | Dask |
|---|---|---|---|---|---|
| quadratic-means | 1.64 (1.71) | 1.14 (1.94) | 1.25 (1.81) | 1.32 (1.91) | 1.44 (1.37) |
| vorticity | 2.18 (2.13) | 1.86 (2.78) | 1.88 (2.20) | 1.66 (2.70) | 1.95 (2.00) |
| resample | 1.68 (1.96) | 1.30 (2.19) | 1.53 (2.14) | 1.39 (2.18) | 1.53 (1.53) |
| regrid | 1.33 (1.49) | 1.06 (1.67) | 1.02 (1.49) | 1.05 (1.68) | 1.60 (1.05) |
| median | 3.48 (3.40) | 2.88 (3.24) | 3.45 (3.41) | 2.95 (3.25) | 3.86 (2.74) |
| join | 1.04 (1.64) | 0.94 (2.05) | 0.81 (1.58) | 0.81 (2.08) | 0.99 (1.42) |
| anomaly | 3.33 (2.32) | 2.51 (2.72) | 3.26 (2.34) | 3.51 (2.43) | 5.50 (1.94) |

Keeping every page is the fastest, by about a tenth, but costs up to 30% more memory. **Huge pages alone were chosen.**
They had been [tried and dropped](data-speed.md#tried-and-dropped) on the join, on a busy machine that gives free pages back to its host.
The room that an executor kept after a spill has gone with this.

glibc also kept freed pages for each of Zarr's threads. One arena that keeps 32 MB, together with having no large spares, took
0.3 to 0.5 GB off the peak of four workers. Mapping every block from 6 MB saved a little more, but made arithmetic on 7 MB arrays three times slower.

## Segments

Few machines give huge pages to shared memory, but `MADV_COLLAPSE` asks for them whatever the default is.
`python -m benchmarks.parts.segment_costs`, for a segment that is made, written, read and freed, in processor time on a busy machine:

| MB | Small pages, ms | Huge pages, ms |
|---|---|---|
| 3 | 3.6 | 2.0 |
| 9 | 12.1 | 3.7 |
| 50 | 69.5 | 17.0 |

A fresh huge segment is cheaper than a warm small one, so segments of 4 MB or more are no longer kept as spares. Each request waits for every
processor to drain its lists of pages, which took about a millisecond under load. So a worker that receives a value asks for 16 MB at a time.
Where the request is refused or slow, we do without for 5 s.

Allocating results in shared memory to begin with was not built. It would save the copy, which is now about 5 ms of a 50 MB task's 100 or more.
But numpy's hook is called for every array, with or without the GIL, so it needs compiled code, and every temporary would pay for a segment.

## Why memory still misses its gate

At the peak of `regrid`, which stores nothing large, the executors have 0.9 GB, of which about 0.6 is their libraries. Dask's workers hold the same.
Our workers, fork servers, scheduler and supervisor add 0.15 GB, and Dask has nothing like them.

The second design shares the libraries' pages. A worker does that already among its slots, once it has had two clients, as any in a lab has.
`python -m benchmarks.parts.array_costs 50 regrid quadratic-means`, in GB without the client, one run each:

| | Four workers | `--workers 1 --slots 4` |
|---|---|---|
| regrid | 1.05 | 0.81 |
| quadratic-means | 1.40 | 1.02 |

That is about the size of the gap in most analyses, though Dask too would share more with threads. Sharing *between* workers seemed to need one fork server for a machine.
An executor would then not be its worker's child, on which blame for a crash rests. [A later design](shared-libraries.md) got round that.
