# The simulator's blind spots

The simulator caught all 51 bugs that had been [seeded](seeded-bugs.md) while it was being tuned.
Then a tester planted twelve more, and nine survived, six of those in the cores. So 51 of 51
measured the tuning. The tester also found that the check for idle slots ran in 68 of 544 runs.

## Why they survived

One case for each would have caught these six and no seventh, so we asked what kind each was.

| Survivor | The kind of gap | What closes it |
|---|---|---|
| `unconfirmed-backup-promoted` | The core recovers from its own mistake, and the answer is right | `witness`: every order needs grounds in the messages before it |
| `damaged-spill-still-trusted` | The same, on a worker. And damage was never noticed while the value was in memory | `conduct`, the worker's side of `witness`. Damage can be noticed at any time |
| `stale-backup-report-in-bulk` | A message forged at random is stale for several reasons, so any half of a gate drops it | *Echoes*: a true message with one thing changed, just before the original. Stale rows among current ones |
| `unsent-grant-forgives-all` | Two events never fell in one step | Faults on the sending of any message, short pauses of the scheduler, deaths read with the last report |
| `import-while-doubted` | Only answers were judged, and this importer usually fails first | Every loan is judged. New graphs arrive amid the faults |
| `weights-ignored` | Nothing checked shares | `shares`, with a workload of rival graphs |

Then we listed what else could be wrong with a right answer and empty tables at the end.

- **Things never done, or done late** (`deadlines`): freeing a closed graph, dismissing a dead worker,
  copying off a draining one, copying an `at_most_once` result, spilling, stopping a run.
- **Things done without cause**: killing an executor, accusing a peer, writing off a copy, leaving
  before a drain's end, passing the memory budget, stepping without pause.
- **Input that must be refused**: malformed graphs, garbled reports, other users' graphs.
- **What people are told** (`audit_views`).

These checks read messages, stores and executors, and not the cores' fields, so that they outlive a
change of policy. The older audits, and the idle-slot check's idea of *runnable*, do read fields.

## Idle slots

The check began 60 s after the last fault, when most graphs were over. Now it begins as soon as the
cluster is calm, and every run ends with a graph of slow, uneven tasks on whatever the faults have
left. A run counts only if a slot idled beside an unfinished graph for over 3 s while it was watched.
That holds in 2,039 of the first 2,500 seeds (82%).

## What it found in the cores

All are in `tests/sim/test_found_by_simulation.py`. None was seen to give a wrong answer.

- A spill file found damaged *while it was being loaded* was still trusted if the load succeeded. The
  value was later evicted without being written again, and so lost.
- An input listed twice was accepted if the two edges fell in different slices of the build.
- An executor whose leak was measured only after its last batch was not recycled. While it was the
  largest, it also shielded a running one that was over the limit.

## Wrong guesses

- That a lower priority is never served while a higher has work. Single tasks do slip past, so the
  check allows as much as it does for shares.
- That shares hold over every stretch. After 36 s without workers a user had its
  [allowance](debts.md) out of turn (seed 7,423), so a user who has waited 10 s is now excused 2 s and a tenth of the cluster.
- That a persisted graph's outputs are always needed. A retired one keeps only those with readers.
- That `progress` and `status` show the same thing. Only `status` counts runs in progress.

## Results, and what is still not checked

The catalogue now has 76 bugs in the cores: the 51, the tester's six, and 19 written with the new
checks. Each was caught, though not all in one hunt: the machine was too busy to finish one. The
rarest were looked for among the seeds of their theme alone, and fell as late as seed 7,839.
A twentieth, which fails a graph when only one worker's disk is full, has a check but survived the
`memory` theme's seeds up to 27,000. It is not in the catalogue: the faults seldom fill a disk for long enough.

A wider workload moved every seed, and `stop-confirmed-too-soon`, once caught at seed 223, survived the
`rollback` theme up to 23,000. It had been caught by luck. Now a `Stopped` is compared with the executors,
and no task may be assigned again before its `Stopped` has come. That caught it at seed 5,605: rollbacks
seldom met a running task. With slow readers of random values in that theme, it falls at 36.

That is again a score on bugs that the checks were written for. Only bugs planted by somebody who has
not seen the checks measure anything. We know of no check in the simulator that would notice:

- policy: where tasks and copies are placed, whether checkpoints are taken, whether late workers
  are passed over, whether roots are held back, how much a worker stages, which of its graphs goes first;
- relief for a user in debt, and billing when estimates are far out;
- anything that needs more than a few thousand tasks, such as an announcement in several chunks.

## The second trial: 16 of 20 at the first try

Twenty bugs were written against 8174ec2 by somebody who had read only the design and the production
code, and were fixed in writing before any test was opened. Ten are in the cores, where the scheduler's
placement and checkpoint policy was left out, and ten outside. Each faced the checks of that commit.
Every seed or test that caught one passes without it.

| Bug | Where | First try |
|---|---|---|
| A copy's report is believed whatever its generation † | scheduler: gate | seed 0 |
| An output with one reader is not compared | scheduler: finishing | seed 1,073 |
| A rollback does not restore released outputs | scheduler: repair | seed 276 |
| A doubted graph is imported from † | scheduler: imports | seed 582 |
| A removed importer keeps its claims | scheduler: lifecycle | seed 41 |
| A death does not lift a fence | scheduler: membership | seed 36 |
| An `at_most_once` result is unpinned | scheduler: replicas | seed 2,330 |
| `drain-repeats-at-most-once` | worker | seed 160 |
| `memory-verdict-outlives-executor` | worker | **survived** |
| The lease runs from a ping's receipt † | worker | seed 0 |
| `split-header-not-moved` | net | the virtual cluster |
| `session-resumed-by-anyone` | net | **survived** |
| `spill-checksum-of-first-piece` | runtime | the tests of transfers |
| `recipes-assumed-ascending` | runtime | the tests of spools |
| `settings-only-on-opening` | runtime | the tests of settings |
| A second announcement is appended to the first † | client | the virtual cluster |
| `fused-writers-cleared-in-bulk` | graph | **survived** |
| `fringe-starts-blank` | graph | the tests of Zarr stores |
| `nullable-labels-lose-dtype` | values | the tests of frames |
| `names-pruned-with-their-segment` | event log | **survived** |

That is 9 of 10 in the cores and 7 of 10 outside. The four marked † turned out to be in the catalogues
already, so the checks had been tuned on them. **Without those the score is 12 of 16.**

The worker's survivor passed 30 million transitions. All four were then planted together, to save time,
for the quick and slow tests, the fuzzer and 90 s of chaos. Dask's own suites were not run. Three slow
tests of a frozen writer failed, but they fail without the bugs too.

| Survivor | The kind of gap | What closes it |
|---|---|---|
| `memory-verdict-outlives-executor` | The reason for a failure was judged only if it ended a graph, and most are retried | `conduct` wants a true cause for every `Failed` report, of all five kinds. Caught at seed 757 |
| `session-resumed-by-anyone` | Credentials were tested at the door, and sessions with one credential | Every pair of five principals tries to resume the other's session |
| `fused-writers-cleared-in-bulk` | A shortcut that begins at 2,048 tasks, tested with three | Ten ways to hide a call, at every place in a block, with blocks on both sides of the graph's size |
| `names-pruned-with-their-segment` | Pruning was tested from the log's writer, which knows more than a later sweep | Ended logs are swept to several sizes, and must still replay and name their keys |

`split-header-not-moved` passed the tests on real sockets, since loopback seldom splits a header. Both
frame readers are now also fed bytes that are cut at random.

**The wider test found a real bug.** Calls through `dask.utils.apply` all count as one kind, so a full
block of them was cleared by its first task, and a writer among the rest went unprotected.
Such a block is now searched task by task. We know of no collection that makes such a graph.

The worker's bugs and those outside the cores are in the catalogues, under the names above.

## The third trial: 14 of 20 at the first try

Twenty more were fixed in writing against c6d81b6, by somebody who had read only the guarantees and the production code.
Each faced that commit's tests of its area, and in the cores up to 4,900 seeds, which is about CI's soak. Whatever caught one passes without it.

| Bug | Where | First try |
|---|---|---|
| A run that is stopping is forgotten at a restart † | scheduler: restart | the model `near-crash-crash`, after 1,500 negative seeds and the small models had missed it |
| A directory that was lost in an outage is not sent again | scheduler: restart | seed -74 |
| The seal on a fetched future is not synced | scheduler: calls | **survived** |
| A dropped call does not wake its importers | scheduler: repair | the random play of calls |
| A promotion does not outdate a directory | scheduler: copies | seed 196 |
| A rollback leaves a released value on storage | scheduler: rollback | the scenario `restore_crosses_rollback`, after 1,500 seeds had missed it |
| The newest safe cut is let go for an unsafe one | scheduler: cuts | the work done under `heavy-waves`, after 1,000 seeds had missed it |
| A fenced graph's runs use no resources | scheduler: resources | **survived** |
| A kill for memory outlives its executor † | worker | seed 266 |
| An oversized bundle outlives its holder † | worker | seed 3,376 |
| A log is replayed though the one before has lost its end | state folder | **survived** |
| A mark from an unknown epoch proves nothing | state folder | the tests of old copies |
| A rejoining client releases its large futures | futures | the tests of restarts |
| Calls that are sent together take the first one's annotations | futures | the tests of priorities |
| A key with a NumPy integer is not found | layer compiler | the tests of layers |
| A strided store of two elements counts as covering | writers | **survived** |
| A handle that reads and writes does not count as open | writers | **survived** |
| A payload that spans reads has no checksum | transfers | the tests of transfers |
| An ended session begins again unnoticed | sessions | the tests of streams |
| A rechunk casts blocks to a declared dtype of the same width | exchanges | **survived** |

That is 8 of 10 in the cores and 6 of 10 outside, against the 18 that were wanted. The three marked † were already in the catalogue.
**Without those the score is 11 of 17.** The six survivors were then planted together, and passed CI's run of chaos, and the 21 of the fuzzer's 23 tests that ended in ten minutes.
The whole of the slow tests and Dask's own suites were not run on them.

Two of the six are in parts of the core that the simulator never enters: **it has no separate calls and no resources.** Each has a random play of its own, with far fewer kinds of fault.

| Survivor | The kind of gap | What closes it |
|---|---|---|
| The seal | Calls were played on a scheduler with no disk | The play is durable, and whatever a client is told must rest only on seals that have been synced |
| Resources | That play never halted a graph | A third of its values are random, so deaths fence one graph while the other goes on |
| The log | Power cuts tore only the newest log | Every log of a real state is torn in every step, and exactly the steps before that must be recovered |
| Strides | Sixteen random stores, of large regions | Every region of a small array, with every shape of cell, is compared with an assignment |
| Open handles | A documented exception had no test | Four modes, with three engines |
| Dtypes | The wrong dtype was always of another width | Nine actual dtypes under three declared ones |

Each is now caught. The simulator also checks that a safe cut is never let go for an unsafe one, which catches that bug at seed 27. Together these add about 20 s of processor time to the tests.

## The fourth trial: 7 of 19

The same tester then wrote twenty more, against 7d2bc5f, in other modules. **This one was not blind.** They had by then read the names in the catalogue,
and avoided them, and had read some tests, though few of these modules'. So it shows how much is unchecked away from the beaten track, and does not compare with the others.
One bug turned out to change nothing, since a holder never cuts a small value, and is left out. The others faced the tests of their area, and in the cores the scenarios and
up to 4,900 seeds and 1,200 negative ones. They did not face chaos, the fuzzer or the medium models.

| Bug | Where | First try |
|---|---|---|
| Importers are not woken when a doubt ends | scheduler: finishing | seed 529 |
| A graph with losable writes is not fragile | scheduler: orders | seed 930 |
| A task that crashed joins a batch for an inner value | worker | the scenarios |
| A graph stays halted if its client never rejoins | scheduler: lifecycle | **survived** |
| A second collector inherits the first one's request number | scheduler: lifecycle | **survived** |
| A detached job is done while its `at_most_once` result has one copy | scheduler: lifecycle | **survived** |
| A departed client's failed graphs are never forgotten | scheduler: lifecycle | **survived** |
| A task that is too big for every worker with a GPU waits for ever | scheduler: limits | **survived** |
| A graph does not move to the environment that has its resources | scheduler: environments | **survived** |
| A merge fails for the size of the bundles that it shares | worker | **survived** |
| A load with inputs is read ahead | executor | the tests of reading ahead |
| Boxes that share one cell do not meet | writers | the tests of two writers |
| Empty strings become null in a shuffle | exchanges | the tests of tables |
| A marked task is fused | layer compiler | the tests of layers |
| A question is not repeated after a restart; nor is the pull of a blob (two bugs) | sessions | **survived** |
| A second snapshot forgets the length of a graph's file | state folder | **survived** |
| A run that outlives its graph deletes a chunk | writers | **survived** |
| `as_completed` fails on a future that is given twice | futures | **survived** |

Two of those seemed to be caught, by a test that hung. It hung without them too, for [a race of its own](changed-checks.md).

| The kind of gap | What closes it |
|---|---|
| The simulator's clients seldom do two things to one graph | `test_clients_come_and_go.py`: a random play in which they leave, attach, ask again and miss restarts. It catches all four bugs of the lifecycle in its first 50 seeds |
| Resources were tested apart from memory and environments | Both are now crossed with who is equipped |
| Restarts were tested with graphs in flight, but no questions, and with one snapshot to an epoch | Every kind of question is held across one. Results arrive between snapshots, and are collected with no worker left to repeat them |
| Fences were tested for writes only | Each change, to each old content, with the graph ending before it, midway or never |
| Uneven parts were never too large together and small enough apart | A test that has them so; and one of futures given twice |

All twelve are now caught, for about 50 s of tests. But the target of 18 of 20 at the first try **has not been met** in any trial. The misses cluster where
the simulator does not go: calls, resources, and clients and drivers across a restart. Putting calls and resources into its workloads would do more than any further test of this kind.
