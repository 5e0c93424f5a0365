# Keeping executors fed

A slot has one batch out at a time, and a task that waits for storage holds its slot.

## Between batches

Executors once waited for 20 to 53% of their time. [Longer batches and inner values](inner-values.md) had taken most of that away before this was
looked at again. A timer in the executor's loop, on 4 workers with 1 MB chunks and a busy machine, gave these seconds for each executor:

| | In batches | Gaps under 4 ms | Longer gaps |
|---|---|---|---|
| Anomaly | 2.65 | 0.24 | 0.25 |
| Quadratic means | 1.08 | 0.09 | 0.04 |
| Vorticity | 1.15 | 0.11 | 0.02 |

A second batch, queued at the executor, could save only the short gaps: 8% at most, some of which is the executor's own unmapping.
It would need two journals, and a core that can cancel, time and blame runs in two batches. It was not built. A second slot on the same core
is the most that it could gain, and is measured below.

## Waiting for storage

`python -m benchmarks.parts.slow_storage` reads a Zarr store at once, or with 30 ms of latency.

These are the quadratic means of two variables of 386 chunks of 1 MB, on four workers and four cores of a busy machine, in seconds (code of 8dba44e).

| Slots a core | At once | 30 ms, no reading ahead | 30 ms, reading ahead |
|---|---|---|---|
| **1** | 1.21, 0.89, 0.99 | 8.64, 8.58, 7.99 | **2.72, 3.02, 3.03** |
| 2 | 1.57, 1.49, 1.33 | 5.46, 5.91, 5.71 | 4.81, 4.75, 4.18 |
| 4 | 1.75, 2.14, 2.18 | 3.65, 3.47, 3.38 | 3.66, 3.70, 3.53 |

Dask's four threads take 9.13, 8.89 and 8.95 s with the latency. A second slot gains nothing on a quick store. With several slots reading ahead gains little,
probably because a worker's slots take its loads in turn, so that none sees a steady step. The first column has [the short cut for whole chunks](whole-chunks.md), and the others cannot.

More slots work for every kind of waiting, but an operator must choose them, and each is another executor for each client. Opening
slots only while the others wait would need the scheduler to know of them. So executors read ahead instead, which needs no change to the cores.

- A worker's loads are neighbours, so two in a row give a step. The depth doubles while the step holds.
- **It cannot change an answer.** Only Dask's `getter` is served, in a task with no inputs, from reads that were begun for the same graph. Such a task
  could have run at that earlier time. Errors and missing chunks are read again by the task itself.
- The first version gained nothing, because it knew a store by its `id`, and each task has its own copy. Its name alone would not do
  either, so its pickled state is compared.

Parts of shards, other formats and writes still hold their slot.
