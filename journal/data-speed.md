# Where the time went in real workloads

[Peak memory](memory.md) left the join at 1.7x Dask with 1 MB partitions and 0.72x with 100 MB, and
the rechunk at 100 MB on the line. We sampled the client and an executor with `py-spy` through each
workload. **The machine was shared**, at load 14 to 60, and each figure is one run. The same run can
vary by a third, so the executors' CPU time is better evidence than the seconds.

We had expected to find the client's compiling or idle slots. But the first task starts after 0.2
to 0.7 s, and executors are busy for 80-90% of the rest. The time was in pickling and page faults.

## Where it stands

Seconds (peak GB), from [the official runs](../benchmarks/README.md#the-official-data-runs) at load
40 to 50.

| | Tidegraph | ... network path | Dask |
|---|---|---|---|
| Climatology, 1 MB | 7.8 (0.96) | 7.0 (1.03) | 22.8 (0.90) |
| Rechunk, 100 MB | 12.5 (1.56) | 11.4 (1.59) | 19.0 (1.78) |
| Join, 1 MB | 6.9 (1.59) | 7.1 (1.78) | 21.3 (0.94) |
| Join, 100 MB | 8.2 (4.50) | 8.3 (5.36) | 13.4 (4.81); without P2P, 12.0 (5.32) |

Do not read the last row as a win: Dask without P2P took 6.6 s on another occasion, and we have taken
5.9. Nothing below made the climatology measurably faster; its better ratio is Dask being slower
under load. Peak memory with 1 MB chunks is still above Dask's.

## What was kept

| Join, 1 MB | Seconds | CPU seconds an executor |
|---|---|---|
| Before | 14.1 | 13.0 |
| Frames pickled by their blocks | 8.3 | 7.3 |
| Chains fused | 8.1 | 7.1 |
| No fingerprint for a private value, and no empty pieces | 6.8-7.3 | 4.4-5.5 |

**Pandas' pickle was half of the join.** Decoding took 3.5 s of an executor's 11 and encoding 1.9,
much of it in building `Index` objects. `values/frames.py` writes a frame's blocks and axes and
puts them back without checks. That depends on pandas' internals, so it applies only to pandas 3,
and anything unusual goes the old way.

**Dask leaves a dataframe's chains unfused** on both sides of a shuffle. We could have left such a
value in its executor, but then a value can vanish without its worker, and a retry can meet an input
that the first try changed. Fusing on the client (`graph/dask/chains.py`) has neither problem, and the
step that raised is still named. It costs a second scan, about 0.1 s for 25,000 tasks. The join at
100 MB went from 349 tasks and 8.8 s to 268 and 7.9. At 1 MB it hardly shows.

**A value with one reader needs no fingerprint**, since the scheduler acts on a mismatch only if two
parties could have seen it. Hashing was 6% of an executor's time in the join at 100 MB, and 2-3%
elsewhere. One bit of a recipe now says so. Only values of 64 kB or more are skipped.

**A shuffle into more partitions ends by cutting a piece for every output**: here 375 frames, of
which 372 are empty, and each of three readers decoded them all. They are now dropped.

## Keeping freed memory

With 100 MB chunks, half to two thirds of an executor's time is the kernel's, since glibc maps each
block over 32 MB afresh. This virtual machine returns free pages to its host, which probably makes
that dearer than on bare metal. Keeping everything (`mmap_max=0`, no trimming) took the join from
7.9 s to 5.8, but its peak from 4.6 GB to 5.9. So we kept only a little over twice the size of a
result, at the top of the heap. Two runs each:

| Seconds (peak GB), 100 MB | Nothing kept | Kept |
|---|---|---|
| Rechunk | 11.7, 13.0 (1.53, 1.53) | 10.9, 9.6 (1.54, 1.58) |
| Climatology | 5.2, 4.9 (2.98, 3.03) | 3.6, 4.9 (3.39, 3.49) |
| Join | 5.9, 6.5 (4.67, 4.86) | 5.9, 5.0 (5.64, 5.21) |

It is a trade of memory for time, except where spilling already sets the peak. We aim to use no more
memory than Dask, so an executor keeps this room only while its worker has values on disk, and never
more than its share of a quarter of the limit. Keeping four times a result's size was no better.
[Huge pages](huge-pages.md) have since replaced this.

## Tried and dropped

- **Huge pages for all of `malloc`** (`glibc.malloc.hugetlb=1`): 9.1 s against 8.8 for the join at
  100 MB. Turning off numpy's own use of them did not help either.
- **Huge pages for segments**, by `MADV_COLLAPSE`. Making, writing, reading and freeing 100 MB took
  43 ms against 71 once, and 304 against 91 once. At 8 MB it was slower both times.
- **Mapping an input's pages in one call** (`MADV_POPULATE_READ`): within the noise at most sizes.
- **Higher thresholds for `malloc`** at 1 MB: the same system time, 1.9 s an executor, and more memory.
- **Lending 24 spare segments to a batch instead of 8**: 7.0-7.4 s against 6.8-7.3 for the join.
- **Keeping 8 spare segments instead of 64**: the climatology's peak fell by 0.01-0.02 GB, and its
  system time rose by a tenth. At the peak it holds about 200 MB of values, and one month's chunks,
  which must wait for their mean, are 124 MB of that.

Overlapping Dask's materialising with execution was not tried. It takes 0.2-0.4 s of the climatology,
and no task can start before the edges are whole.
