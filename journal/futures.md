# Futures

## The problem

Scripts that were written for Dask distributed call `submit`, `map`, `scatter` and `as_completed`. A future must end, fail, be cancelled
and be freed by itself, and yet 100,000 of them must be one submission. A graph did none of that: its outputs were announced together,
and any task's failure ended it.

## Options

Only the last was built. The others fail a requirement whatever their speed.

| Option | Why not |
|---|---|
| A persisted graph for each future | Right, and needs nothing of the cores. But a graph costs about a millisecond, which is Dask's pace |
| One graph, whose tasks return their exceptions as values | A crash or a timeout still ends it, and no one call can be cancelled or freed |
| A persisted graph, and a second whose tiny tasks say that each value exists | The same, and each notice or fetch needs a slot. With all slots busy, finished results wait |
| The client deals out batches, sized by how long calls take | A second scheduler, and one slow call holds up its batch |
| **A graph of separate calls** (`core/scheduler/safety/calls.py`) | About 150 lines in the core, none on the path of other graphs' tasks but a test of a flag |

Two choices keep the core's part small.

- **A call waits in the client for its inputs.** So a batch has no edges of its own, and errors and cancellations spread in the client.
  The price is a round trip for each link of a chain.
- **A value of up to 4 kB comes to the client,** which passes it on as a literal. It needs no lineage, and cannot change or be lost.

A large value is *sealed* once another graph imports it, as persisted chunks are. For the client, sealing at the call's end would be
simplest, but then a random value that was lost unread would fail for nothing. So the client fetches first, and then asks whether that
assignment is still current. Only that seals it.

Scattered data is a call that returns its argument. The scheduler has the recipe, so nothing new was needed.

## The error of a lost input

A call that still waited in the client took its input's error. One that had been sent was told only `SOURCE_LOST`, and raised `GraphLost`,
and so did a graph that read the future. [Chaos found that](crowds.md#what-is-left). Now the scheduler's report has a `cause`: the failure of the
first call in the chain. The client finds that call's name through the batches that the reader read, each of which keeps its own sources.

Looking up the input's future in the client would have needed no new field, and is how persisted graphs do it. But that future may have been dropped, and its batch
closed, so that nobody hears of its failure. And the news of two graphs can arrive in either order.

## Speed

`python -m benchmarks futures --workers 4`, in seconds, on a 32-core machine whose load was 35 to 55. **It has not been run on a quiet one.**
`dask+lean` is the fastest way that we know to set Dask up. The last run is in `benchmarks/results/futures.json`.

| Case | Tidegraph | `dask+lean` | Ratio of medians |
|---|---|---|---|
| `map` of 100,000, as first built (load up to 600) | 3.31 3.23 3.16 | 28.3 34.4 28.8 | 8.9, a miss |
| The same, with the collector paused | 2.19 2.19 2.22 | 22.3 25.1 31.2 | 11.5 |
| Again | 2.16 2.12 2.32 | 30.9 28.5 30.8 | 14.3 |
| A map of a map, 10,000 | 0.45 0.49 0.52 | 4.4 4.5 4.4 | 9.1 |
| The same, of 10 kB values | 0.94 0.83 0.94 | 4.3 4.3 4.7 | 4.6 |
| A loop of 10,000 `submit` | 1.10 1.07 1.19 | 13.5 6.7 8.8 | 7.9 |
| A chain of 1,000 | 3.4 4.2 5.0 | 7.5 6.9 6.4 | 1.7 |
| `submit` and `result`, 1,000 times | 6.1 6.0 5.7 | 16.6 15.2 13.2 | 2.5 |

In the first run, `dask` without those flags took 129, 150 and 143 s for the map. Of our 2.2 s, about 0.8 pass before the graph is
sent, and the scheduler uses 0.9. Before, Python's collector took about half of the client's time, searching the new futures for cycles.

## Results that are read singly

`for future in as_completed(futures): future.result()` asked the scheduler and then a worker for each value in turn. On a crowded cluster those round trips made it the slowest job of a chaos run.
Now a read that finds nothing at hand also starts a fetch of the next sealed values of its batch: those of up to 256 kB, as many bytes as have been read singly so far, and 4 MiB at most.
Nobody waits for that fetch, so a lost value holds up no other. To fetch in `as_completed` itself would move values that a loop never reads.

3,000 values of about 10 kB on two workers took 1.6, 2.3 and 2.3 s before, and 1.0, 0.9 and 0.9 s after, on the idle cycles of a busy machine and not in turns.

## What we got wrong

- Each argument was first encoded by itself, so that a large one could be shared. That parted `a` from `a.T`. Now a call's are encoded together.
- A call that was cancelled before its first review stayed waiting. The seeded test of the core found that at once.
- Ordering a graph by priority did nothing for its roots, which are dealt in stretches: one worker would get the urgent half. Hence `Submit.in_order`.
- Dask fuses layers with different `resources` into a task that needs them all, which no worker may have. We name those layers as outputs, so it does not.

## Other projects' tests

**`distributed`** (40fcd99, by `benchmarks/parts/distributed_tests.py`). Of 480 tests of its client, `as_completed` and executor, 110 apply, and 70 of those pass.

| Fail | Because |
|---|---|
| 8 | `compute`, `get(sync=False)` and `persist` do not return futures |
| 8 | They match the words of an error or a warning. Our errors name the task, and keep its traceback on their cause |
| 7 | They need asyncio, or Dask's own objects after all |
| 6 | There is no `Future.type` or `Future.retry` |
| 4 | They expect equal calls or data to have one key |
| 3 | `scatter` waits for no worker, and takes a named tuple as one value |
| 1 | A call cannot compute a persisted collection |
| 1 | `shutdown(wait=False)` cancels nothing, as in the standard library |
| 2 | Not diagnosed. `test_as_completed_timeout_sync` allows a new executor 0.5 s, and has passed once. `test_retries` counts runs in each process |

**xarray's, flox's and xclim's documentation** (b1c1dc5, 10720c8 and a8cbec8, by `benchmarks/parts/doc_examples.py`). Nine pages have 150 cells.
135 run on Dask's threads, and all of those give equal arrays here. The other 15 raise on purpose, or lack a package, or were written for an older xclim.
Downloaded data is made up, and the largest arrays are shrunk. One page failed at first, for want of `performance_report`.

## Left

- The simulator draws neither separate calls nor `in_order`. `tests/scheduler/test_calls.py` runs the former under the simulator's audit, but with
  made-up workers, and without silence, restarts or storage. The chaos clients use no futures; `tests/faults/` does.
- If a whole batch is ended, by an operator or for want of room, every unfinished call of a batch that reads it fails too.
- A detached job that loses a future which it reads raises `GraphLost` in any client but its submitter, since only that has the call's name.
- Each batch is a job in the history, so a slow loop of `submit` makes many.
- A graph with `resources` or `priority` annotations is compiled the slow way.
