# Reading whole Zarr chunks in place

## The problem

With 1 MB chunks, loads were a quarter to two thirds of the executors' time, and little of that was decompressing. In `vorticity`, `py-spy` found 7% of its samples
in Zstandard, and 48% in threads waking each other, which a busy machine makes worse. Zarr hands a read to its event loop's thread, which hands the file to a second and the bytes to a third. It then copies
the chunk into a new array. On a slot's one core that overlaps nothing.

## The options

Processor milliseconds to read one chunk of the yardstick's temperatures, from the page cache, on a busy machine. `python -m benchmarks.parts.chunk_reads` gives the first and last rows.

| | 1 MB | 50 MB | |
|---|---|---|---|
| Zarr | 3.1, 2.7, 2.6, 2.5, 2.9 | 63, 91, 110, 108, 82 | |
| Zarr's own code, with its loop and its pool on the caller's thread | 1.8 | 81 | Any codec, but the copy stays. Tried only in a script, where Zarr took 2.4 and 82 |
| **Read the file, and decompress into the result** | 1.3, 0.9, 1.2, 1.4, 1.0 | 88, 69, 54, 70, 66 | Also holds one chunk less. Commit 6d52703 |

On four workers with 1 MB chunks, the executors' processor time went from 4.9 to 3.5 s in `quadratic-means`, and from 12.5 to 8.7 s in `anomaly`.
With 50 MB chunks no gain could be told from the noise on a cluster. In three trials side by side, `vorticity`'s executors used 3.3, 3.4 and 3.1 s with it, and 2.6, 3.7 and 3.5 without.
`regrid`'s used 2.6, 1.9 and 2.2 against 2.0, 2.4 and 2.4. The peaks were about the same.

**This makes the tasks cheaper than they are in the floor**, which is measured with Zarr's own reads. It is a real saving for the analyst, and a peer could make it too.
But part of any gain against the floor is this, and not less overhead.

## Why it cannot change an answer

- Types are compared exactly: the array, the store, each codec, and Zarr's configured buffers and pipeline. Filters, shards, other byte orders and other layouts go to Zarr.
- Given a short chunk, `numcodecs` fills the start of the array and reports no error. So the size that the chunk's header states is checked first.
- After any exception Zarr makes the read itself, so a missing chunk gets its fill value and a damaged one Zarr's own error.
- A store that once kept a read asleep for 10 ms goes back to Zarr for the rest of the graph, where it is [read ahead](feeding-executors.md).

A task that has replaced `LocalStore.get` on the class itself is not called for these reads. A subclass is.
