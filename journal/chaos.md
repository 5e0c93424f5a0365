# Checking the promises from outside

`chaos/README.md` has the rules. This is why they take that form, and what the first runs found. All
figures are from a shared 32-core machine, whose load average was between 15 and 600 at the time.

## Promise 3 as an experiment

A log shows that a stale report arrived, but not that it changed nothing. Reading the gate's own
counters would take the core's word for it. So the checker replays the log into a second core with
the stale reports left out, and demands the same instructions at every later step. It costs a second
replay of each scheduler's log.

Real processes seldom produce the interesting case. A run of 82 faults had 731 reports about graphs
that had ended, and one about a superseded assignment of a living graph, even with a fault made for
the purpose. That case rests on the simulator.

## The first workload tested too little

Six clients with two threads each, against 12 workers, made 458 submissions in 170 s, and none of
them during an outage of the scheduler: every thread was already waiting for an answer. Promise 5
passed on no evidence. The verdict now prints what each pass rests on, and each client has threads
that submit only now and then. Eight clients and 20 workers made 2,521 submissions in 197 s, and 70
refusals could be timed.

## Newcomers starved older graphs

With that load, promise 4 broke in both of the first two runs, on 7 and 17 graphs. Graphs with at
most about a second of compute stayed open for up to 105 s without a fault, while no slot idled. One
had dozens of ready tasks of 57 ms, and was given a few a second on a cluster of about 40 slots.

In fair queueing a new graph starts a little behind the front, and the front moved only when the
graph *at* the front was served. While newcomers filled the cluster it stood still, so they always
went first. With the front advanced by every assignment, divided by the number of runnable graphs,
the same two seeds passed, and their worst recoveries were 21.2 s and 20.4 s.
