# The scheduler's process: what a message costs, and what stalls the loop

One event loop serves 800 workers and 60 clients, and must never be away from them for 100 ms.
The core slices its own work, but that bounds nothing if the driver hands it a million reports or
reads half a gigabyte first.

All figures come from `python -m benchmarks messages | uploads | detection`, on a 32-core virtual
machine that other work was sharing, at a load average of 10 to 30. Each is one run unless a range
is given. A stall is the longest gap between the ticks of a 10 ms timer, so it includes any time
for which the system did not run the process.

## Sixty clients upload two million tasks each, at once

| Driver | Seconds | Longest stall | Slowest query from another client |
|---|---|---|---|
| Read and step whatever has arrived | 31 | 6,707 ms | 6.6 s |
| Step a bounded batch a turn | 28.5 | 1,088 ms | 21 s |
| ... and pace bulk reads | 36.6 | 133 ms | 152 ms |
| ... and write spools from a thread, one structure chunk a batch (**chosen**) | 25.7 | 88 ms | 97 ms |
| The same, with TLS | 31.4 | 81 ms | 77 ms |

The first two rows are the third with `BATCH_COST` unlimited or the pacer removed. The third is
commit c4c7c17. The last two ran with a stack sampler in the process.

Bounding the step alone made things worse for everyone else: the backlog moved from the kernel,
where it is per connection, into one queue, and a query waited behind all of it. So bulk readers
are paused while the core is behind, and resumed four to a turn. Small reads are never paused.

I had guessed that a megabyte of structure cost the core a few milliseconds, and let four into a
batch. Sampling the stack during stalls showed batches of 70 to 90 ms. The same sampling found
`pwrite` blocking (see `spools.md`), and the event log's own write blocking once for 90 ms. That
one can still happen: a step must be logged before it is acted on.

The parked graphs took 79 bytes a task, and 9 remained after they were cancelled.

## Eight hundred workers join with TLS

Accepting 32 connections a turn was meant to bound this, and did not: the costly step comes when
the client's first bytes arrive, and those came in bursts, for stalls of 152 to 228 ms. Now a
stranger costs nothing until it has spoken, and then 16 a turn begin their handshakes: 42 to 78 ms.

## A message

Processor time of the scheduler's process, with 800 connections from scripted workers:

| Reports | Tasks/s | Core and log, a task | Driver and kernel, a task |
|---|---|---|---|
| About 19 tasks each | 93,000-108,000 | 6.0-7.2 µs | 3.0-3.5 µs |
| ... with TLS | 97,000-105,000 | 6.1-6.4 µs | 3.4-3.9 µs |
| One task each | 21,000-24,000 | 24-26 µs | 19-21 µs |
| ... with TLS | 20,000 | 25 µs | 25-26 µs |

**That misses the target of 50,000 one-task messages a second.** In a sampled profile, 46% is the
core, 17% the call that writes to a socket, 9% the loop's polling and reading, and the rest is flat:
no line of the driver reaches 2%. Moving sockets to another process could win the 26% and part of
the rest, which would not be enough unless the core's cost for a lone report halved too.
(That was [built later](switchboard.md), for large clusters.)

The batched runs also stalled, for 66 to 234 ms. In the two long stalls that were sampled, the
commonest place was the core's search for superseded checkpoints.

## Noticing a death

A broken connection proves nothing, so the driver dials the worker's own port. A refusal, or a
later incarnation's answer, ends the worker without waiting for its lease. From SIGKILL to that
step took a median of 4 ms in one run and 7.5 ms in another, and 13 ms at worst, over 30 kills.

A firewall can refuse on a living worker's behalf, and that was first thought to cost only
recomputation. It costs more. The worker's lease still runs, so for up to 15 s it can start the tasks
in its queue after they have been given to others, and a write from before a rollback can land on
top of its replacement. (`at_most_once` was safe: a granted task fails its graph, and no other can
start.) One nftables rule, `reject with tcp reset`, had a worker declared dead at once.

| Remedy | Verdict |
|---|---|
| Try the port at the join, and distrust one that refuses then | Built first. It misses a firewall that starts later |
| Always wait out the lease | Sound, but every killed process would cost 15 s |
| Have a worker stop when its link drops | It is not told: its firewall also eats the resets |
| Ask that the control link was closed, and not reset | A process that dies with bytes unread resets it too |
| **Keep an idle connection to the port, and ask that it was closed** | Chosen. It has no bytes unread, and a packet filter does not close connections |

It costs a descriptor at each end, and a second handshake. With 300 joins on a very busy machine, the
scheduler's processor time for each went from 0.26-0.33 ms to 0.39-0.41 ms, and with TLS from 3.0-3.3 ms
to 6-9 ms. At first a worker that was killed before that handshake had ended waited out its lease, as
the worst of 30 kills showed. So until then a refusal alone is still believed. A death now takes a
median of 3.7 ms to notice, with or without TLS, and 9.3 ms at worst, over 120 kills.

A machine that restarts without closing anything is found out by its lease. Two things still look like
a death: a firewall that starts in the moment of the join, and a proxy in front of the port that hangs
up and stops listening.

The second handshakes were not paced at first. With 800 or 1,000 scripted workers joining at once
over TLS, on a shared machine (load 6 to 23):

| Handshakes begun a turn | Idle connections | Longest stall, ms |
|---|---|---|
| 16 | At once | 99-149, in 7 runs |
| 16 | Two every 5 ms | 70-108, in 7 runs |
| 16 | None | 90-126, in 3 runs |
| **8** | **Two every 5 ms** | 56-73 in 8 runs; 77-118 in 3 at a load of 17 |

So the guess that they alone caused the stalls was wrong. A worker whose idle connection is waiting
its turn gets no benefit of the doubt about a refusal, since the wait can take seconds: if it dies
then, its lease finds it out.
