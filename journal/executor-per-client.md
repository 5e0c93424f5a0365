# An executor for each client

## The problem

Executors were shared by everyone. One analyst's task called `xr.set_options(arithmetic_join="outer")`
and put a secret in `os.environ`. Another's later task got `[nan, 3, 5, nan]` for `[3, 5]`, and read
the secret. No list of state to reset could be complete, so the process is the boundary. But sixty
clients take turns on each slot, and importing xarray and Dask takes a second and over 100 MB.

## Options

In both, a slot swaps its executor for an idle one of the next client's. Idle executors may have a
quarter of the memory that is otherwise free, and there are 64 at most.

* **A pool** of fresh processes, with one spare that has already made its imports (539ec3d).
* **Forking** from a server that has the libraries imported, so that executors share those pages.

`python -m benchmarks switching --graphs 100`: 60 clients, four workers of one slot and 4 GB, and
graphs of 16 xarray tasks. One run each, on a 32-core machine with a load average of 47 to 99 that
was highest in the pool's run, so only large differences mean anything.

| | Shared (577b56e) | Pool | Forking |
|---|---|---|---|
| A client's first graph, median and p99, ms | 48, 61 | 1,033, 3,152 | 99, 154 |
| Later graphs, median and p99, ms | 48, 60 | 1,595, 5,672 | 53, 77 |
| Memory, GB | 0.5 | 4.1 | 2.6 |

Forking won. Sixty whole copies of the libraries do not fit in the pool's share of memory, so it
keeps importing them again.

## Details that mattered

* **The server is a new Python**, not a fork of the worker, which holds credentials and values.
* **It preloads only once there are two clients**, and from a fixed list. One client alone would
  otherwise pay for every import twice.
* **Importing pandas starts a thread**, in Arrow's allocator. That is turned off, and a server that
  has a thread all the same is not used.
* **Every generator that the imports made is reseeded** after the fork, not only the two usual ones.
* **Executors are still the worker's own children.** The server forks twice and the worker adopts
  the orphan, so exit statuses need no go-between, and losing the server loses no executor. The
  price is that the worker must also reap whatever tasks leave behind.
* **Resident size counts inherited pages in full**, which would evict executors that cost little.
  The true share is slow to read, so one executor's is refreshed in each tick.

## Cold starts under faults

`real-night --scale 0.02 --chunks 1MB --workers 3 --users 7 --workloads anomaly,vorticity,join
--memory 1GB` has 1.3 s of arithmetic. With faults it was cut off after 50 to 75 s, and once took 40 s.
Nothing was stuck: `status` showed 21 s of slot time for 28 tasks. It all went on imports.

* The server preloaded only after two clients had each imported for themselves, and further clients
  did the same while a second server was loading. Every replacement worker began this again.
* Such an executor has 200 MB of its own, more than idle ones may have on a worker of 1 GB. It was
  ended at each change of client, and the next one imported everything again.
* Even a forked one took 1.5 s to import flox, numba and Pint, which were not on the list.

Now the one server imports more whenever a second client needs an executor, and that executor waits
for it. The scheduler tells a new worker what the others have preloaded. The price is that a new client
who needs none of this may wait a second or two, once for each addition.

| One run each, with a load average of 30 to 57 on 32 cores | Calm, s | Faulty, s |
|---|---|---|
| Before | 18 | 40 |
| A longer list, passed on to new workers, and twice the room for idle executors | 15.2 | 18.3 |
| Also waiting for a new server | 13.4 | 15.7 |
| One server that imports more, and the room as it was (**chosen**) | 11.3 | 9.5 |

## Careless tasks

* Descriptors 1 and 2 are now pipes to the worker, which drops what exceeds an allowance. Making the
  task wait instead would turn a chatty library into a stuck graph.
* A large literal was copied by each executor, and neither those copies nor the worker's were counted:
  400 MB on two slots took 1,250 MB. Now executors map the worker's one copy for each use. One that
  exceeds the limit is refused. Several that fit only singly can still exceed it together, on a
  worker with several slots.

## What it cost

577b56e against ee6962a, which has other changes too but not yet confinement, in three alternating
runs on a quiet machine of 32 cores. The runs are shortened, and too noisy to settle 5%.

| `python -m benchmarks` | Before | After |
|---|---|---|
| `compare --shapes stencil --sizes 8B`, thousands of tasks/s | 105, 98, 104 | 119, 118, 114 |
| `latency --tasks 200k --seconds 5`, median ms | 69, 72, 60 | 72, 74, 73 |
| The same, p99 ms (the slowest of about 57) | 134, 134, 106 | 114, 197, 111 |
| `data --workloads climatology --chunks 1MB --total 500MB`, seconds | 3.34, 2.85, 2.58 | 2.83, 2.92, 2.83 |
| The same, peak GB | 0.87, 0.87, 0.88 | 0.92, 0.91, 0.90 |
| `night --tasks 5k --builders 24`, seconds | 3.19, 2.88, 3.02 | 3.65, and two cut off |

The night was given 14 s in all, of which the old code used 12 to 14, mostly in ending its clients.
It forks up to 960 executors for three seconds of work.
Repeated with no such limit, on a later commit and a busy machine, it took 3.77 and 3.13 s (15 and
14 s in all), with every answer right.
