# Can the simulator see?

A soak that passes proves little unless it would have failed. So 48 bugs are seeded into the cores,
one at a time, and the random simulator must catch each with the soak's own seeds. The scenario
files take no part. The bugs and their stories are in `tests/mutants/bugs.toml`; `make mutants` runs
them, and CI runs that.

The simulator was tuned on these bugs, so catching them all says little about the next one. Six
that a tester planted later [all survived](blind-spots.md).

## How a bug gets in

Each bug is a text replacement in a temporary copy of the package. Switches in the cores would have
been sturdier, but would put test code in the hot loops. The price is that patches go stale, so
`make test` checks that each still applies exactly once, and still compiles.

A failure counts only if the same seed passes without the bug. That mattered from the first run,
when the simulator still failed some seeds by itself. Any such seed now fails the hunt too.

## What the first hunt showed

With 1,200 seeds each, 38 of the first 46 bugs were caught. The misses were mostly blind spots that
no amount of soaking would have covered.

| Missed | Why | What changed |
|---|---|---|
| `sweep-not-restarted` | A slice was at least a twentieth of the graph, and a sweep covers 64 tasks for each unit of it. So sweeps were hardly ever divided. | A theme with tiny slices, and deaths a few steps apart |
| `no-relay` | Every cut between peers healed before the quiet phase, so the relay was never needed. | Half of the cuts last. The graph must still end, with 30 s more for each cut; the idle-slot check is off in those runs |
| `useless-holder-never-written-off` | Likewise: waiting long enough always worked. | A task may come back at most 10 times for want of one answering holder |
| `write-repeated-before-old-run-stops`, `stop-confirmed-too-soon` | Only the last write was checked, and the old run is usually killed before it ends. | No task may start while it still runs on a worker that is not declared dead |
| `ready-task-trusts-lost-input` | Any death makes the scheduler careful, which hid a loss without one. | A theme of damaged spills and useless holders, in which the faults kill nobody |
| `announced-during-rollback` | Too few runs had a random output, a loss and a small slice together. | Nothing of its own: the themed runs, added meanwhile, catch it |
| `changed-value-not-pinned` | See below. | An audit of the invariant |

The check on complaints then failed on the real cores, at seed 18,025. Complaints were counted by
task, so two useless holders could shield each other. They are now counted by task and holder.

**One bug is caught by an audit alone.** Without the pin, two random values can roll each other
back for ever, but only with crossed readers and unlucky timing. A check that a value changes no
more often than values are lost caught it at seed 3,211. The guess that making most tasks random
would bring that forward was wrong: with that change it survived 20,000 seeds, and the change was
removed. The audit now requires a changed value to be kept and copied. That shows the mechanism is
there, which is weaker than showing harm. `scenarios/unstable_fingerprint.txt` covers the copying.

## Remembering the seeds

By the third round there were 147 bugs. Searching for each from seed 0 had taken 37 minutes of ten processes on a busy machine, with eight still uncaught near seed 1,100.
Those eight were then looked for among the seeds of their themes alone, and first fell between 1,233 and 24,104. So `catches.toml` keeps the seeds that have caught each bug,
and the hunt tries them first. Most outlast changes to the cores, since a seed keeps its workload: 136 of 138 did across one new policy. The whole hunt then took 293 s in eight processes.
A bug that its old seeds miss is searched for as before, which for the rarest may take hours of CPU.

## Results

Measured on the tree that became commit f992bfb. The hunt took 172 s on 8 cores of a shared machine
(24 minutes of CPU). Seeds move whenever the cores or the workload change: `late-accusation-believed`
fell at 865, 2,070 and 5,758 in three versions. So the limit is 40,000.

The last column repeats the hunt with `--no-audits` and 1,400 seeds, leaving the checks that look
from outside and the tables of legal moves. It caught 42. Of the other six, three leak a copy until
its graph is dropped, one makes a retry wait for the next heartbeat, one is the pin, and one needs
more seeds. The audits earn their cost on bugs that something else would later paper over.

| Bug | First seed | Caught by | Without audits |
|---|---|---|---|
| `late-finish-believed` | 46 | stale message changed state | 46, stale message changed state |
| `late-finish-believed-in-bulk` | 232 | stale message changed state | 317, stale message changed state |
| `late-replica-report-believed` | 13 | stale message changed state | 13, stale message changed state |
| `late-accusation-believed` | 5758 | the core raised | not caught |
| `late-steal-reply-believed` | 32 | stale message changed state | 32, stale message changed state |
| `late-executor-news-believed` | 5 | the core raised | 5, the core raised |
| `late-memory-sample-believed` | 0 | stale message changed state | 0, stale message changed state |
| `cancelled-run-fails` | 360 | audit: value 2 is claimed by run 40, which has ended | 360, leftovers |
| `mismatch-ignored` | 11 | mixed answer | 11, mixed answer |
| `delivered-value-not-compared` | 440 | mixed answer | 440, mixed answer |
| `rollback-spares-running-readers` | 312 | audit: task 420 is held, but nothing needs it | 312, mixed answer |
| `rollback-stops-at-released-values` | 85 | mixed answer | 85, mixed answer |
| `announced-during-rollback` | 323 | mixed answer | 323, mixed answer |
| `write-repeated-before-old-run-stops` | 223 | two runs at once | 223, two runs at once |
| `stop-confirmed-too-soon` | 223 | two runs at once | 223, two runs at once |
| `changed-value-not-pinned` | 11 | audit: a value that has changed is not kept and copied | not caught |
| `persisted-value-changes-silently` | 40 | mixed answer | 40, mixed answer |
| `at-most-once-run-repeated` | 126 | at_most_once started twice | 126, at_most_once started twice |
| `at-most-once-value-recomputed` | 104 | at_most_once started twice | 104, at_most_once started twice |
| `lease-runs-from-receipt` | 3 | stale message changed state | 3, stale message changed state |
| `failed-fetch-not-requeued` | 21 | audit: value 234 cannot be in state 2 | 24, graph did not end |
| `partial-fetch-forgotten` | 32 | audit: value 43 cannot be in state 3 | 225, graph did not end |
| `deferred-runs-forgotten-at-a-death` | 225 | the core raised | 225, the core raised |
| `fetch-retry-has-no-timer` | 36 | audit: a deadline has no timer | not caught |
| `cancelled-run-never-killed` | 7 | audit: nothing will stop a cancelled run in slot 2 | 92, leftovers |
| `paused-for-ever` | 128 | leftovers | 128, leftovers |
| `parked-tasks-not-woken` | 36 | audit: nobody is silent, yet this is parked | 66, graph did not end |
| `fence-waits-for-the-dead` | 265 | audit: a dead worker owes an answer to ticket 1 | 158, idle slot |
| `graph-not-offered-after-rollback` | 11 | audit: a graph with ready tasks is not offered | 85, graph did not end |
| `importer-not-woken` | 13 | audit: an import is there for 1 | 13, idle slot |
| `sweep-not-restarted` | 13 | audit: nobody will notice the death of the worker of task 21 | 13, idle slot |
| `ready-task-trusts-lost-input` | 957 | audit: task 25 is held, but nothing needs it | 957, wrong answer |
| `steal-never-repeated` | 35 | stale message changed state | 35, stale message changed state |
| `frozen-worker-never-dies` | 19 | graph did not end | 19, graph did not end |
| `no-relay` | 258 | graph did not end | 258, graph did not end |
| `useless-holder-never-written-off` | 46 | endless complaints | 46, endless complaints |
| `scheduler-stall-kills-workers` | 101 | healthy worker dismissed | 101, healthy worker dismissed |
| `neighbour-blamed-for-crash` | 133 | unjustified failure | 133, unjustified failure |
| `missing-input-fails-task` | 32 | unjustified failure | 32, unjustified failure |
| `replicas-not-released` | 2 | audit: worker 1 was told otherwise about runs and values | not caught |
| `crossed-replica-order-leaks` | 13 | audit: worker 6 was told otherwise about runs and values | not caught |
| `cancel-crossing-finish-leaks` | 2425 | audit: value 117 is kept, and the scheduler will not release it | not caught |
| `released-under-a-reader` | 26 | audit: run 523 has lost its input 522 | 27, input not in memory |
| `evicted-under-a-reader` | 173 | audit: nothing will move run 340 on from state 2 | 173, input not in memory |
| `dead-client-keeps-graphs` | 13 | leftovers | 13, leftovers |
| `assigned-before-its-recipe` | 7 | no recipe | 7, no recipe |
| `output-remade-behind-the-client` | 812 | mixed answer | 812, mixed answer |
| `deferred-runs-keep-a-slot-idle` | 129 | idle slot | 129, idle slot |
