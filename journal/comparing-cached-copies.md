# A cached copy is compared, not dated

**The problem.** A named fsspec cache on a worker's disk outlasts its client (T56). [Four fixes](bug-t56-evicted-copies.md) judged a copy by its note, its date, its size and sometimes its contents.
Each trusted what it could not judge: a disk without attributes, an unpacked or partial copy, a read from Zarr's event loop, a file that had gone, or a folder that any program's client had once used.

**The rule.** A task reads a copy only if it is known to be its file's, and otherwise raises. It is fetched again and compared: unpacked as the cache would, or block by block. A note of the file's version only spares that fetch.
After news of this client's own write, an old copy is dropped, as before.

Two kinds of copy are what a serial run would read, and are kept:

- Those in a folder that this client's script has used. The client reports the folder's number and birth time with its writes. The old mark, an attribute on the folder, did not say whose client had made it, and a task's forked child made one too.
- One that this client's own tasks made or compared, if the file can no longer be had.

| Option | Verdict |
|---|---|
| Give tasks a temporary cache in place of any named one | Simplest, but a named cache is there to last, and on shared storage it gives new contents where a serial run gives old |
| Fetch again, and go on | The same silent difference |
| Keep notes in files, for disks without attributes | Programs that list their cache saw them. Such a disk now pays a fetch for each executor |
| Trust a copy whose file cannot be had | A Zarr chunk that has become fill is removed, and its old copy was read |

**Now refused.** Tasks that work from a shared folder's copies while the storage is away, if their script has not read through that folder. The error says to do so.
**Now allowed.** A file that was written again unchanged.

**Cost.** A request for the file's details at each executor's first use of a copy, as before. A second fetch if there is no note, or the storage gives no tag or time. It was not timed.

**Tests.** `tests/client/test_stale_copies.py` has six kinds of copy, by a task or another program, with and without attributes. Zarr's is `test_an_old_chunk_that_another_program_left_is_refused`.
