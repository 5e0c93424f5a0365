# Published datasets

**Problem.** Persisted data ended with its notebook, and no colleague could read it. A detached job gave values and not a lazy handle, and only to its own user.

## The designs

Only the last was built.

| Design | Why not |
|---|---|
| A detached graph that copies the chunks | Twice the memory and the cap while the notebook lives, and a publication could fail for room |
| A table of names and pickles in the core | The event log would hold user data, and saving, mirroring, room and revocation would each need a second case |
| Put off `Retire` and `Close` while a graph is published | It keeps all that was persisted together with the dataset |
| **A tiny detached job that claims the outputs** | Chosen. It is an importer that never finishes reading, so the sources are kept, remade and saved as they already were |

The job has one trivial task, so publishing waits for a slot. It takes its name when it is announced, a step that is already synced. Closing it unpublishes it.

## What a reader may have

- The right is by output, and not by graph, since `persist(a, secret)` is one graph.
- It is by credential, and not by name, since a revoked name can be issued again.
- A lazy `secret[:1]` holds the handles of all of `secret`, and `from_array` holds its array. So what has readers is persisted first. A private dataset stays lazy, as in Dask.
- An executor can open a descriptor again for writing, and a recycled segment ends with part of an earlier value. So a graph that borrows is given copies, one for each turn of the worker's loop.
  Sealing the segment would copy nothing, but then its owner's tasks could add seals too, and break the worker. A copy lasts for its batch, and is not counted as the worker's memory.
- A function in another script's data no longer takes the reader's changed globals of the same names.

Two things differ from Dask. A handle does not keep an unpublished dataset alive, or a reader could fill its owner's cap for ever. Futures are refused, since they are their client's.

## What it costs

Seconds, on two workers of two slots on four cores of a busy machine. Sums are the last two of three runs.

| Dataset | Publish | Open | Sum by its owner | ... from their next script | ... by a reader |
|---|---|---|---|---|---|
| 8 MB in 16 chunks | 0.07 | 0.01 | 0.10, 0.12 | 0.09, 0.08 | 0.12, 0.08 |
| 800 MB in 25 | 0.09 | 0.002 | 0.42, 0.46 | 0.33, 0.33 | 0.76, 0.78 |
| 16 MB in 20,000 | 0.36 | 0.18 | 1.8, 1.8 | 2.2, 2.2 | 1.8, 2.1 |

The reader's copies cost about 0.4 s for 800 MB. Without them, a reader's task changed its owner's data: `test_a_readers_task_is_given_none_of_its_owners_memory`.
