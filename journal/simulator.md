# The simulator, and what it found

The cores were written before they could be run, and the races that matter need a death to land
within a millisecond of some message. So the simulator runs the production cores under virtual
time, among modelled drivers that object to any instruction which breaks their contract.

## Choices

**Staleness is judged from the wire.** Asking the gate which messages are stale would test the gate
against itself. Each end of a stream keeps a ledger of what was sent and answered, and the core is
pickled before and after each message that the ledger calls stale. The scheduler's audit also
compares that ledger with its columns, which finds a copy that nobody will release at the step
where it happens. A stale `Ping` or `Cancel` must still be answered, so the one field that holds
the answer is left out of the comparison.

**Values carry their provenance.** The oracle follows an answer and the last external writes back
to what each random task drew, insists on one draw for each, and compares with a serial run of those
draws. A failure is judged too: each kind of error needs a cause that the model saw for itself.

**Faults are timed by the work.** A graph of instant tasks is over in milliseconds and a lease lasts
15 s, so faults placed by the clock would mostly miss. They come after so many task starts, or just
after a delicate moment: a grant, a cancellation, an announcement, a spill. Half the runs have a
theme, a combination of features and faults that chance seldom brings together.

**Small runs find the bugs, and large ones make the transitions.** Measured on 3,000 seeds, on a
machine shared at a load average of 75 on 32 cores:

| Tasks in the run | Instant tasks, transitions a CPU second | Slower tasks |
|---|---|---|
| Up to 60, audited after every step | 15,000 | 5,500 |
| Up to 2,000, audited on a stride | 82,000 | 35,000 |
| More | 193,000 | 52,000 |

Cost follows steps, not transitions, and slow runs spend many of theirs on heartbeats. The mix now
gives 66,000 a CPU second: 60 million transitions in 13,370 runs took 120 s on 8 of the shared
cores. They reached every move in the tables, every counted path and all 39 types of stale message.
63% of the runs, and 32% of all steps, were audited; every transition is checked against its table.

## Bugs found

A seed names a run only for one version of the simulator and the cores, so these are from just
before each fix.

| Seed | What went wrong | Fix |
|---|---|---|
| 362 | A new link's retry time was 0, so a worker whose clock was negative never fetched. | ecaaab1 |
| 170 | A grant that arrived after the lease had expired crashed the worker's core. | ecaaab1 |
| 4943 | Placement read the columns of an imported graph that was still arriving, and crashed. | 92eb13a |
| 257 | A run waited for memory behind a long task while other workers idled. The scheduler took it to be running, so never retracted it. The worker now hands it back. | 2ea3df5 |
| 2857 | A retracted task went straight back to the same worker, each second, while another idled. | 2ea3df5 |
| 1702 | **A wrong write.** The client had its answer, a holder died before the `Close` arrived, and the recomputation wrote a new random value over the output. A lost output is now remade only when its client asks. | 9414e7d |
| 3441 | One straggler held back every root for 80 s, though the data beyond it had been reduced to little. Roots now wait only if much is held beyond the oldest unfinished task. | f46be58 |
| 10144 | An `at_most_once` task failed its graph over a grant that was discarded unsent. | ffbc758 |
| 23622 | Two tasks passed to and fro between two workers short of memory, past an idle third. | 23074b4 |
| 100507 | Failed fetches were counted by task, so of two holders that served nobody, one took all the blame. | e9e08a7 |

The task table lacked the two moves that imports make, since numpy made them unseen.

For 23622 the first fix, ordering idle workers by when they last refused a task, changed nothing: a
task's best holder chooses before the idle workers do, and the two tasks had different best holders.

Seed 1702's bug showed once in 40,000 runs, which is why there are themes.

## Where promise 4 is not taken literally

Two runs failed the liveness checks for reasons that we judged right, and the checks now allow for
them. Both trade a slot for memory.

- A worker that is saving up memory for a large run leaves a slot idle (seed 11897). Letting small
  runs past would starve the large one. The large run still counts against every other idle worker.
- Roots wait while much data is held beyond an unfinished task.

While either holds and some task is running, the slots that idle count as if they were working, and
the report counts those seconds (see [changed-checks.md](changed-checks.md)). A task must have been
runnable, and a slot idle, for 3 s before the first form objects, since a retraction takes round
trips and backs off.

## What it cannot see

The drivers are models, so sockets, shared memory and real executors need the tests on real
processes. No graph has more than several thousand tasks, so announcements come in one chunk. A write
that was under way when its worker was declared dead is ignored, as nothing can fence it.

## A stall of the scheduler cost a healthy worker its values

Seed 168135 failed 750 million transitions into a soak: a value had changed though no worker had
died. Two workers could reach each other only through the relay, and the scheduler stalled three
times while they tried. Each timeout came back as a complaint, and the third condemned the holder's
copy. The answer would still have been right, but a frozen scheduler is meant to cost no value. The
flaw was old, and an earlier billion had missed it. A complaint about an assignment that has waited
through a stall now counts for nothing (`scenarios/relay_fails_in_a_stall.txt`).

That went too far, as a tester showed. A holder that never answers a fetch takes two minutes to
earn a complaint, and any stall in that time excused it, so regular stalls kept its reader waiting
for as long as they lasted. A timeout that a stall caused is heard just after the stall, so only
complaints in the next tick are excused (`tests/sim/test_useless_holder.py`).

## The long soak on 588a45bd

**It stopped at 80 of 300 million transitions.** `tidegraph simulate --seed -11448 --transitions 0` reports that a retry was acted on before it was on disk. After a power cut, a client's `Close` and `Retry` of one
graph reach the restarted scheduler in one step, which forgets the graph and assigns nothing. So the check may be what is wrong, but that has not been settled.
