# Writes that cannot be repeated

## The problem

Tasks run at least once, and the documents asked that writes be repeatable. Several of Dask's own
are not. One kill during `to_csv(single_file=True)` gave a file with 11-20% more rows, and no error.
With no fault at all, a strided `da.store` into Zarr lost 20-58% of its elements, and so could two
stores that opened one array by different paths. The error for the locked form advised `lock=False`,
which was the form that lost data.

Reading every writer showed more than appends:

- An overwrite may be of the graph's own input. Repeating `read_parquet(p) + 1` into `p` adds two.
- With `partition_on`, the data chooses the files. A second run of random data need not replace them all.
- A plain `"w"` is repeatable after a kill, but a frozen writer that wakes goes on writing into the finished file.
- A relative path to SQLite, HDF5, a NumPy stack or Zarr was resolved in the worker's directory.
- `memory://` filled a worker's own copy.

## Files

The options were weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| Mark every such write `at_most_once` | Right, but formatting is nearly all of a CSV task's time, so almost any death of a writer fails the graph. Kept for what cannot be staged, and for SQL and `to_hdf` |
| Pass an offset along the chain, and truncate to it before appending | A writer that wakes late truncates the finished file |
| Stage every write, and commit once | New files would gain a barrier and a moment in which a death is fatal, for nothing |
| Before a partitioned write, delete the files of an earlier run | They cannot be told from those of another graph writing other partitions of the data set |
| **Rename new files at once; stage the rest, and commit once for each folder** | Chosen |

Dask's own function still does the writing, through a stand-in for its file system, so the bytes are
Dask's. A staged write lists its pieces in a file and returns `None`, which no death can lose. A single
file's partitions are now formatted in parallel. An append is made in place, not by copying the old file
and renaming, since that would cost the whole file each time and drop what others append meanwhile.

Writes are grouped, and queued, by their *depth*: the most writes on any path to them. Grouping by
folder alone would make a cycle when one write waits for another in the same folder.

## Zarr

Each chunk or shard still gets one writer, with the pieces of a shared one joined by a task. A place is
now a range with a step on each axis, and a local array is known by its folder's inode. Whatever the
plan cannot prove goes through one queue, each store at most once. A lock would not do: a holder that is
given up for dead can still write back its stale copy, whereas the loss of a granted task fails the graph.
A task that computes a target runs at most once too, since it might create the array anew.

## What went wrong on the way

- A first draft lifted each nested write into a task of its own. `to_hdf` orders its writes only by
  nesting them in a call that also reads the previous one, so lifting would have lost the order. A task
  with a nested write that cannot be repeated now runs at most once as a whole.
- Dask's append mode is `"ta"`, not `"at"`. Testing its first letter sent every single file down the
  `at_most_once` path, which only the tests that demand an answer after a kill noticed.
- In UTF-16, an append opened with Python's `open` gave other bytes than one opened through fsspec. What
  is not staged now goes through the original file system.

## Left

`to_sql` could be made repeatable with a table of finished
partitions written in the same transaction, but that adds a table to the user's database.

## Zarr's own temporary files

`test_a_store_written_under_a_wave_equals_the_serial_one` failed once on a busy machine. Every chunk was
right, but the killed worker had left one of Zarr's temporary files, `c/15/1/0.<uuid>.partial`. A kill just
before Zarr's rename leaves one every time. The options were weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| Each store task lists its folder | Quadratic where all the chunks are in one folder |
| A marker file tells a run that it is a repeat | Two more metadata operations a chunk, and every store task is rewritten. A speculative run would take the file of one that is still believed |
| Give the temporary file a fixed name | A writer that wakes late could rename another's half-written file into place |
| `O_TMPFILE` | NFS lacks it |
| **When the graph ends, the client lists the folders of the graph's own cells** | Chosen at first. [Fences](two-writers.md) have replaced it |

That costs one listing for each such folder, in 16 threads, even if nothing was killed, since the client is not told.
It has not been timed on a shared file system. Only files of the graph's own cells go, so another graph can be
writing another region. In format 2 the temporary name lacks the cell's last index, so the file goes only if the graph wrote that whole row.

The same test was once stuck. No record of that run was kept, and it has not been reproduced.
