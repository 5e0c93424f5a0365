# Turns at writing

## The problem

[Turns and fences](two-writers.md) rested on a client's files, locks and timers. They failed when it was killed, paused or detached, or had
another `$TMPDIR`, and rivals could yield to each other for ever. Only the scheduler knows whether a graph lives.

## Options

They were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| Keep the files, and ask the scheduler about their owners | Buckets and tables have no folder that every client sees |
| Let the core hold a graph back until its targets are free | Libraries empty a folder or count its files before there is a graph |
| A last task removes the fences | It does not run if the graph fails, and does nothing for buckets |
| Each write asks the scheduler | A round trip for every chunk |
| **The scheduler's driver grants turns, and marks later runs as late** | Chosen |

A client asks for a turn with hashes of real paths and URLs, and waits. A turn can cover a whole folder, and a call that holds one can take
another for its graph. It ends when its graph has finished or gone and its client has let go, gone, or been silent for a lease while another
waits. After a failure it lasts a lease more, if a run that no fence can stop may still be going. Granted turns are in the ledger, so they
survive a restart. The core only has its graphs read.

A run that is assigned after that is *late*: it compares what it would write with what is there. Fences stay, since only a rename stops a
frozen run. Their claims stay too, for other clusters and for a folder with two mounts.

A plan can go out of date while it waits: a file that was new exists, or a data set has grown. It is then made again, inside the turn.

## What it costs

A round trip and a sync of the state for each graph that writes, and two syncs for each file.
These are medians of three writes, with two workers on four cores of a busy machine and a local disk. Shared storage has not been timed.

| Write | Before | After |
|---|---|---|
| Zarr, 1,000 chunks of 8 kB | 1.8 s | 2.4 s |
| Zarr, 64 chunks of 8 MB | 1.3 s | 2.1 s |
| 400 small CSV files | 0.87 s | 1.07 s |
| One small CSV file | 16 ms | 19 ms |
