# A write ends with its call, and a call has one turn

Four bugs lost confirmed data in `to_zarr` (T421, T423, T424 and T425). They had two causes: requests that outlived their turn, and a call that had several turns.

## Requests that outlive their call

Zarr runs a write as one coroutine for each chunk, on a thread of its own. `gather` passes on the first error and leaves the others running, and Ctrl-C reaches only the caller.

| Option | Verdict |
|---|---|
| Refuse a write whose turn has ended | Not enough. A request that is already on its way still lands, and the undoing of an append races with the rest inside the turn |
| End the executor after a failed write | It does nothing for the client, or for a task that catches the error and tries again |
| Cancel the coroutines | A cancelled coroutine's thread or HTTP request goes on, and nobody then knows when it has ended |
| Wait for every task with the call's context | Python 3.11 cannot tell a task's context, and Ctrl-C would wait for the whole array |
| Refuse what has not begun, and wait for what has | Chosen |

`integrations/errands.py` does that for each call of Zarr's `sync`, in the client and in executors. So by the time that any code sees the error, nothing is left. Changes are counted in `StorePath`, which all stores share. Each runs in a shielded task, since Zarr 3.5 cancels some.
A client's turn is an errand too, which covers fsspec's deletions. If a second Ctrl-C cuts the wait short, a thread ends the turn once the requests have.

Zarr's opt-in `FusedCodecPipeline` writes from a pool whose threads have no context. Its `map` cancels what has not begun after an error, but not after Ctrl-C.

## One turn

A call that leaves the rest of its store alone has two phases. It reads metadata and writes what is in memory, and then it runs a graph. Graphs of different regions or variables should run together.

| Option | Verdict |
|---|---|
| A turn for each phase, with the metadata checked again | Two calls can interleave, so that one variable is the first's and another the second's |
| Whole arrays for the whole call | Regions would run one at a time |
| Work out the regions' boxes first | That needs the metadata, which must be read in the turn |
| Keep the first turn until the graph has its own | Chosen. It is two-phase locking, so the calls have a serial order |

The first turn has the arrays that the call writes itself. In those that it only reads, it claims a random name. That keeps out an append or an overwrite, which claim the whole tree, and no other region. So it is a shared lock, and needed no change in the scheduler.

There is no deadlock. The graph's turn is nested, so it queues behind nobody, and it can wait only for other graphs, whose calls want nothing more.

The cost: a region that waits for an overlapping one keeps its variables in memory claimed meanwhile, so a third call that shares those waits too.

## The check from outside

`tests/outside/savers.py` has three users save to one store in each round, and a fourth who only reads. Its first form chose calls and faults at random, and found nothing on 0.4.0 in nine rounds: the races are narrow, and a failed call's leftovers were over before the next call wrote. So rounds now have themes, and one user has a slow link.

| Release, with seed 1 and six rounds | Rounds with a confirmed append that was not whole |
|---|---|
| 0.4.0 | 4: the two with a region beside an append, and the two with a disturbed append |
| This one | 0 |

Those six rounds did not show T422 or T425 on 0.4.0.
