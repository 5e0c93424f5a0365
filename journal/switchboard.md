# A second process for a large cluster's sockets

**The problem.** On real machines the scheduler's one core was the limit: full at 12,000 stencil tasks a
second with 800 workers, and 79% used by 290. With tasks of 50 to 100 ms, nearly every report and every
assignment is a frame of its own. In a profile with 290 workers, writing to sockets was 24%, the event
loop's polling and reading 21%, and decrypting 4%. No function of the core reached 3%.
[Holding reports back](bands.md) had been modelled, and would save under a tenth.

**The design.** The scheduler still accepts every connection. Past 64 workers it passes new sockets to
the *switchboard*, which does their TLS and system calls, and carries all their bytes on one local
socket. The scheduler sees ordinary transports, so handshakes, streams and sessions did not change. The
switchboard knows no frames and holds nothing that a stream cannot send again. If it is killed or stops
answering, the workers resume their streams through a new one, and after three failures the scheduler
does without.

Three other forms were rejected by reasoning, and not built. A thread would share the GIL. A process that
ended sessions itself would save more, but would have state to lose. And a port of its own would need a
second hole in every firewall.

## What it gains

On a quiet machine, taking turns. The scripted workers number 800. The first two rows are of the first
draft, and the others of f3c2a5b.

| | Without (1c4f304) | With |
|---|---|---|
| Scripted workers, TLS, thousand tasks/s: in batches | 75, 78, 86 | 102, 101, 111 |
| ... one task to a message | 29, 28, 28 | 40, 48, 41 |
| The same without TLS: in batches | 140, 157, 158 | 163, 174, 139 |
| ... one task to a message | 50, 64, 65 | 56, 68, 55 |
| 290 workers, 100 ms tasks, TLS: the scheduler's core, % | 84, 70, 67 | 51, 47, 51; and 32, 30, 32 of another |
| 800 workers on those 32 cores, 400,000 tasks of 50 ms, TLS, s | 64, 56, 52 | **67, 70, 69** |

Without TLS there is no clear gain, and **the last row is a loss**. There the workers took most of the
machine, and used half as much processor time again. My guess is that a scheduler with time to spare
steals more, and that each theft costs the thief a handshake with a new peer; that was not shown. It
left the question open, so it was put to 800 workers on 100 machines, with one commit (b94fb4d) and the
switchboard on or off:

| | Off | On |
|---|---|---|
| 598,400 tasks of 50 ms, s | 72.6, 75.6 | 60.4, 65.5, 61.3 |
| ... longest stall, ms | 174, 157 | 126, 120, 124 |
| 60 clients with 50,000 instant tasks each, s | 198 | 184, and 168 under a profiler |
| Workers joining a second, at most | 141, 194 | 248, 242 |

The order was on, on, off, off, on. One more run with it off **failed**: its client was refused, having
waited 4 s behind 800 workers' handshakes. That can still happen with it on, and did once on an overloaded
single machine. So the switchboard was kept, for a sixth off the time in the setting that we build for.

I had expected the scheduler's core to fall by half. On 800 workers it stayed over 90% used, since it
takes smaller steps when it can. On 291 machines it was 35%, and the switchboard 14%, against 79% before,
but those were other machines.

**What it costs.** A broadcast of 4 MB to 800 workers takes 5.7 and 6.0 s against 4.8 and 4.5, and a query
meanwhile 50 ms against 10. At first it took twice as long, because the two processes took turns at a small
socket buffer. Where the kernel caps that buffer at its default of 208 kB, it still will.

## What a review found

Someone who had not written it reproduced five defects in the first draft, all since mended.

| Defect | Seen as |
|---|---|
| Every broken link made the scheduler probe that worker's port, with TLS and unpaced | After the switchboard was killed, none of 1,000 workers was back in 40 s. Now all are in 3 to 5 s |
| Workers that dialled again all waited for a replacement that was slow to start | 20 of 20 declared dead |
| Strangers dropped in mid-handshake kept their sockets | No honest connection got in |
| Bulk data queued ahead of everyone's pings | Queries took 1.65 s, and memory tripled |
| Closing the local socket lost the goodbyes | In 6 shutdowns of 8 |

**The first is older than the switchboard.** Any fault that broke all of a large encrypted cluster's links
at once would have kept it down. It had been noted as "unpaced", and taken for a matter of speed. On real
machines, killing the switchboard now broke 766 links, and cost about 3 s, no worker and no task.

## The next bottleneck: dividing quick tasks

With sockets out of the way, a profile of the 60 clients showed a third of the time in choosing tasks, and
15% in thefts that mostly took nothing. Each graph divided its few ready tasks among 800 idle workers. A
crowd of graphs had been [spared that](scheduler-speed.md), but only with a graph for every four slots.
Yet no scheduler can keep 800 slots busy with instant tasks, so there is nothing to gain by trying. From
128 slots, a graph whose whole window would be over in 20 ms is no longer divided.

| The core alone, 800 modelled workers; processor seconds (tasks to an `Assign`) | Divided | Together |
|---|---|---|
| 60 graphs of 50,000 | 57 (9) | 32 (32) |
| 8 graphs of 400,000 | 26 (14) | 23 (32) |
| One stencil, shuffle, random graph and tree of 400,000 | 4.4, 2.0, 3.8, 1.1 | 2.0, 1.6, 3.1, 1.2 |

Each is one run. On real machines the 60 clients then took 103 s against 184 and 168. But that was a new set
of machines, which ran the stencil a quarter faster, so only part of the gain is the change's.
It has a cost: on 128 slots, [the audit](closing-audit.md#the-fourth-audit) found one graph of quick and then slow
tasks a fifth slower than before, in two runs.

**It also halved the scheduler's batched rate, and we did not notice.** `messages` was not run again after this change,
and the old figure went on being quoted. When it was run for another reason, it gave 55,000 to 68,000 tasks a second, against
a target of 100,000, and the core took 12 µs a task instead of 3. The profile was nearly all in `_gather`. For each of 31,000
messages it sorted 800 queues, although roots had already filled the worker, and it tried every queue whose head had
no recipe yet. How many those are depends on the upload's pace, so one local run in seven looked fine.

Since d0ee03c a full worker skips all that. In turns with 2790b12 it gave 124,000, 160,000 and 118,000 against 58,000,
68,000 and 60,000. The scheduler's instructions were identical in 1,500 seeds of the simulator. The lesson: after a change
to dispatch, run every benchmark whose figure is quoted, and not only those that the change was for.
