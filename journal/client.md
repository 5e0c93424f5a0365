# The client: telling a frozen scheduler from a busy graph

Figures are from a 32-core machine that was shared with other work, at a load of 12 to 25.

## The problem

Two rules pull against each other. A submission must be refused within 5 s if the scheduler is
frozen, and a graph in flight must survive a scheduler that is frozen for a minute. A client that
hears nothing cannot tell which case it is in, unless the scheduler has said that it took the graph.
The core says nothing about a small graph until it ends.

## Options

Each was run on one-task graphs and 4 workers, in alternating blocks of 200 calls, 4,000 calls each.
The table has the median round trip of two runs.

| Option | ms |
|---|---|
| A progress query rides in the `Submit`'s frame, and the caller waits for its answer (**kept**) | 1.59, 1.49 |
| The same, but the caller first waits 5 ms for the result, which saves waking it twice | 1.55, 1.47 |
| No query: the floor for any scheme that asks only when the result is slow | 1.61, 1.52 |

I expected the extra frame and wake-up to show, and they do not: they overlap with the worker's
part. Asking late would also be wrong, since a task could run and the scheduler die before the
question, and the client would report that nothing was submitted. So the simplest form stayed.
A profile of the scheduler in this loop is flat: a quarter is the core, and most of the rest is
waking up and writing to sockets.

Time limits are spent in ticks of 0.1 s, each charged at most 0.3 s. Another thread that holds the
GIL for ten seconds therefore cannot make the scheduler look absent.

## A small graph beside a large upload

The calling thread pickles, and the connection's thread sends. A graph's first 256 kB go at once,
and the rest only while less than the stream's window is unacknowledged. One-task graphs from a
second thread of the same client, on 8 workers, in one run:

| Meanwhile | Median | p99 | Worst |
|---|---|---|---|
| 1 GB of literals (2.2 s) | 13 ms | 41 ms | 41 ms |
| 2 million tasks (14.4 s) | 47 ms | 184 ms | 411 ms |

The second row is probably the GIL rather than the stream: a round trip needs it several times, and
the compiling thread gives it up every 5 ms. That was not confirmed with a profile.

`submit` pickles everything before it returns, rather than leaving that to a background thread.
Otherwise a caller who changed an array after submitting would get a silently different answer.

## Job ids carry the epoch

Clients and their graphs are numbered from 1 after every restart, so the first job of the morning
has the number of the first job of the night. A bare number would collect the wrong answer.
Persisted handles remember their scheduler for the same reason.

## A local cluster is forked from a supervisor

A process killed with SIGKILL cannot clean up, and a frozen worker cannot notice that it is an
orphan. So one more process outlives the owner, adopts every orphan, and kills them all. It watches
its parent's pid, because the owner's forks keep a pipe open. It also imports the worker once and
forks it: 2 workers join in 0.34 s and 800 in 5.0 s, and the 800 are gone 0.9 s after `close`.
