# Where recipes and tiny results wait

A night's recipes are gigabytes that the scheduler only passes on. They must cost it no object a
task, little memory, and no stall. Figures are from a shared 32-core virtual machine with ext4.

## Reading recipes

Two million recipes of 100 bytes, read 32 at a time from the page cache. Commit 44a78a3 has all
three, in `benchmarks/spool_reads.py`.

| | In order | Scattered | Resident memory |
|---|---|---|---|
| A read for each | 0.57 µs | 1.06 µs | none |
| One read for a dense span, else one each (**chosen**) | 0.31 µs | 1.24 µs | none |
| Mapped | 0.20 µs | 0.54 µs | 100 B a task |

Mapping is fastest, by 0.1 to 0.7 µs out of about 10. But its pages count as the scheduler's own
until the kernel reclaims them, and a disk error would arrive as SIGBUS and end every graph. A
failed read ends one.

## Scattered recipes, again

In a night, reading recipes was 7% of the scheduler's time, with a read for every third task. One
distant task was enough to make an `Assign` read each of the others singly. We took the tasks to be
scattered, and were about to map the file after all. But the night's own assignments, rebuilt from
its log, lay in clusters: joining neighbours leaves a read for about every 35 tasks.

Microseconds a task, three runs each, over twelve spools of 2 million recipes of 45 bytes:

| | The night's assignments | 625 tasks drawn evenly | Resident memory |
|---|---|---|---|
| One span, or else a read for each | 0.57-0.70 | 1.73-1.95 | none |
| A read for each cluster (**chosen**) | 0.27-0.28 | 1.43-1.51 | none |
| Mapped | 0.19-0.20 | 0.66-0.73 | 60 to 95% of the spools |
| Mapped, and dropped after each use | 0.24-0.33 | 2.26-2.39 | none |

Mapping would win another 0.08 µs, for gigabytes of the scheduler's 16. The mapped forms were a
few lines in a trial, and were not committed.

## Writing

The first version wrote from the event loop, on the guess that a write to the page cache never
waits (up to commit c4c7c17). With 60 clients uploading 5.8 GB, sampling caught the loop inside
`pwrite` for stalls of 79 to 141 ms. Now a thread writes, and a block stays readable in memory until
it has been written, so a graph starts no later. Clients with large graphs are paused while the
thread is 32 MB behind. Workers are not, since their heartbeats share the connection.

A read can still block, if the page cache has lost the recipe. That was later seen, and mended: see
[stalls](stalls.md).

## Tiny outputs

A graph can have two million outputs of a few bytes. Letting the client pull them by assignment
would need an index, and a round trip. Instead the scheduler appends the workers' messages to a
spool as they come, and pushes that spool to the client, a window at a time, while the graph runs.
An announcement waits until the push has caught up, so whatever it names has arrived. One output
travels in the announcement's own frame; a client that attaches later starts from the beginning.
The price is that uploads of superseded runs are sent too. Only this design was built.
