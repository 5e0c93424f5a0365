# Testing the drivers

The simulator runs the two cores and only models what lies between them. Yet about half of the bugs
in this journal were there: in streams, sessions, postponing, hedging and proof of death. Three
bugs that a tester planted in that code passed every test: postponed orders sent out of order, a
frame delivered twice after a resume, and a task started after a blob's pull had outlasted the lease.

## Options

| Option | For | Against |
|---|---|---|
| Move the drivers' decisions into the cores | The simulator would reach them | Covers three decisions and none of the plumbing. Each timer of a hedge or a probe becomes a logged step |
| More tests with real processes | Nothing is replaced | A lease takes 15 real seconds, and a failure cannot be repeated |
| The real drivers on a virtual event loop | Seeded, and about a second of CPU for a few minutes of cluster | Threads, TLS and executors must be replaced, and the tests read private fields |

Only the third was built. `tests/support/virtual_time.py` is a loop that never sleeps, whose
callbacks belong to processes that can be frozen or killed. `virtual_network.py` is TCP in memory.
`tests/drivers/` runs on them a single stream, a whole cluster, and the stores by themselves.
`DRIVER_SEEDS=0:500 pytest tests/drivers` runs more seeds.

## Why right answers were not enough

Recovery hides most bugs in a driver. A ping makes up for a lost timer, the relay for a broken
fetch, and recomputation for a lost value, so the answer is late but right. Hence:

- A witness holds each driver to what `protocol/*_io.py` promises its core: messages once and in
  order, each operation ended once, alarms on time, no more lease than was given, death only with proof.
- Without faults, no recovery may happen: no task runs twice, no fetch fails, no link breaks.
- A fault within the lease may cost no worker, client or graph, even 25 times over.
- Afterwards nothing is left: no value, recipe, pull, operation or half-closed socket. Every step is in
  a log that replays.
- In half of the seeds each limit is lowered, so that small graphs cross it.

## What it found

| Bug | Found by |
|---|---|
| A link's first frame, repeated, ended its session | Seeded streams |
| A connection that broke during its handshake left a protocol that had set timers and never got a transport | Seeded streams |
| A task started on an expired lease if unpickling its function or a literal was slow. Only the pull of a blob was followed by a check | `test_leases.py`, which holds up each thing that an executor does before a call |
| A detached job whose uploads took over a second to deliver was never collected. The client attached again each second, and each attachment began the uploads anew | The virtual cluster, once clients collected each other's jobs |

The last showed up by luck. Two lowered limits together stalled a delivery, which the real ones
cannot do, and the trace of that stall showed the attachments. It was then reproduced with a slow link.

## Can these tests see?

`tests/mutants/driver_bugs.toml` lists bugs outside the cores, and `make mutants` requires a test to
catch each. They were written by the tests' author, so the score says little about the next bug. The
misses at the first try say more:

| Missed | What changed |
|---|---|
| A client's absences added up | The same fault is repeated on one victim |
| An ended session spoke through its successor | Analysts go on using their old jobs |
| A second of extra lease; bulk data that ignored its window | Checked where the decision is made, not by its rare consequence |
| Two announcements run together | A fault that has outputs announced again in mid-fetch |
| An alarm that was not brought forward, caught only at seed 74 | The harness brings workers' alarms forward itself |
| Values deleted in mid-spill or mid-load, a spool on a failing disk, stale pieces of a blob | Stores, spools and blobs run against models |
| A client that another had displaced never asked again | Two clients collect one job at once |
| A spill's checksum ignored | A test with little memory, since damage seldom met a spilled value that was read again |
| Orders for an executor that had died | `test_generations.py` |
| A cancelled fetch carried on | A test in which its holder is stuck |
| A fetch that was slow but moving timed out | Nothing: `test_transfers.py` catches it |

One bug was dropped as harmless: a worker is told to drop a graph only when it has ended, so it never
needs the preamble again. One miss remains. Reusing the spare segments of an executor that died, instead of discarding them,
passes the tests of executors and stores.

## What is not covered

TLS, the switchboard, real slots and executors, snapshots of logs, analysts' own credentials and
persisted graphs do not run on the virtual loop. They have tests with real processes, and `make chaos`.
The virtual network has delay, but no limit on bandwidth.
