# T50: a worker that lacked a mount spoilt an Icechunk commit

**Found by:** A developer, who tried every writer and reader on such a worker.

**How it showed.** `to_icechunk` and `commit` returned, and the branch's chunks could not be read.

**Cause.** Icechunk makes any folder that is missing, so the chunks were on that worker's own disk. The check of [T1](bug-t1-relative-zarr-source.md) asks the store for the array's metadata, which a session carries with it.

**Fix.** A forked session writes a chunk only where the repository's snapshots are.

**Test.** `tests/bugs/writers/icechunk_chunks_go_to_a_workers_own_disk.py`.

**Cost.** A `stat` for each chunk.
