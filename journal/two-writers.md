# Two graphs, one target

## The problem

The guarantees said that two graphs must not write one file or Zarr chunk. A serial program never has
to think of that, and these all gave a wrong answer with no error (`tests/faults/test_two_writers.py`):

- Of two writes submitted without waiting, the first could finish last.
- Two regions that share a Zarr chunk each read it and wrote it back, and one was lost.
- Two appends to Parquet both counted the files that were there, and took the same names.
- A graph was cancelled while one of its workers was paused. The next graph wrote the same chunk or file and
  returned. Then the worker woke, and wrote or deleted it.
- A persisted `da.store` was lost with its worker, and ran again over a later write.

## Options

They were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| The scheduler orders graphs by their targets | It would cover buckets, but not two clusters, and does nothing about a paused run |
| A graph ends only when every run is known to have stopped | Each failure waits for a lease, and a run that was given up for dead is never known to have stopped |
| Check the lease just before each write | A worker can be frozen just after the check. Kept for what cannot be fenced |
| **A hidden folder for each graph, through which every rename goes** | Chosen |

Removing that folder, the *fence*, stops all of a graph's runs at one stroke, as removing a staging folder already did.
It also says what the graph will write, so a later client can wait for it. Safety rests on the rename alone. A lock only tells a live
owner from a dead one, and where locks do not work the live one fails loudly.

Zarr's stores are patched in the executor. Wrapping each task would have cost the [quick compiler](layers.md), and would have missed arrays
that an analyst's own object holds. Zarr's temporary files are now in the fence, so the search for them has gone.

Each change to a file has a subfolder that is named after it. A repeat discards that, and so fences the run that it replaces,
which matters when the data is random. The price is a `mkdir` and an `rmdir` for each chunk, in one folder for each array. That has
not been timed on a shared file system.

## Left

The scheduler now [grants the turns](turns.md), and S3 and readers are seen to. Until then this was left:

Buckets have no rename, and would need conditional writes. Readers are not ordered against writers: finding what every graph
reads would cost each submission a search, and Parquet's files are listed before there is a graph.
