# Model checking

The simulator samples runs. Restart multiplies the orders of events that matter: a crash can fall anywhere, lose any steps
since the last sync, and meet a death or a silence. So `sim/explore/` visits every state of a very small system.
It runs the production `SchedulerCore` and `WorkerCore`. A specification in TLA+ or the like would reach larger sizes,
but would be a second description to keep true. We did not write one.

## What is explored

One client submits one graph of three or four tasks to up to three workers, with a slot each. Any possible event may be next:
a stream delivers a message, a run or a fetch ends, the scheduler takes another slice, or the client collects or closes.
A random task draws any value that was drawn before, or a new one. Each model also has a list of faults, which may strike in any order, or not at all.

| Fault | What happens |
|---|---|
| Death | What the worker had sent may or may not arrive before the death is noticed. One worker always lives |
| Silence | It is cut off from the scheduler, and comes back after 5 ticks, after 16, or never. It goes on running tasks while its lease lasts, and serving values |
| Crash | The scheduler goes back to any step since its last `Sync`. The streams are lost. Workers and the client rejoin in any order |
| Pause | Four ticks pass, so timers fire and workers forget their recent reports |
| Segfault, refusal, join | An executor dies; a living peer fails a fetch; another worker comes |

These are checked:

- The answer and the last writes fit one serial run, and no later write spoils that.
- An `at_most_once` task starts once at most. No assignment's number is sent twice.
- No task starts without a lease, and no living worker is dismissed within one.
- A graph fails only for a granted `at_most_once` task, after a fault that could have hit it.
- **Every run ends**, by 60 s on the clock, with a result at the client and no graph, run or value left. The states have no cycle, and no path of 500 events.
- No assertion in a core fails.

## What is abstracted

A core's state is its pickle, so numbers, tickets and times are exact, and nothing is renamed. The search ends because faults are limited.
Equal pickles are one object, and each distinct step of a core runs once. A state of the system is then a small tuple, and the search does about 20,000 a second.
Whole states are remembered, not hashes.

- **Cleared before comparing:** counters, statistics, fair-share clocks, a worker's reported memory and running tasks, and the numbers of fetches that have ended.
  A worker's recent reports go once no crash is to come.
- **Time** passes only in a silence or a pause, or when nothing else can happen, and in whole ticks. Sound links are then prompt, but for a lease's last tick.
  All clocks agree. A ping replaces an undelivered one, and is answered at once on an idle link.
- **A step takes one message.** Batches of several, and the numpy paths, are left to the simulator.
- **A fetch is atomic**, as is the client's collecting. A write lands when its run ends. One that a dismissed worker has under way never lands: the guarantees exclude it.
- **A client whose fetch has failed once** tries a hopeless one again only when nothing else can happen. Otherwise it could starve the news that it needs.
- **One reduction:** once no fault is left, an idle worker takes its next message at once, unless that deletes a value, and a client closes at once.
  A test finds as many final states without it, in one model.
- **Placement is the production policy's.** The graphs are chosen so that it puts a write beside its input in some, and away from it in others.

Not explored: several graphs or users, persisted graphs and futures, exchanges, cuts and storage, memory, drains, preemption, uploads, and all driver code.

## Results

No model breaks a promise. A name gives the graph, as in `models.py`, and then the faults. `all` has a random value with two readers, a write and an
`at_most_once` task. Each model was run once, on a busy machine, and the seconds are processor time. The counts change with the policy.
The first two large models, and the smaller ones, ran on 12a8b4f. The other large ones ran on e72e57c, with the same checker and the futures' repair below.

| Size | Model | Workers | States | Transitions | Seconds |
|---|---|--:|--:|--:|--:|
| large | `all-crash-death` | 3 | 15,626,805 | 44,711,623 | 786 |
| large | `all-crash-silence` | 2 | 10,145,594 | 26,088,142 | 657 |
| large | `all-crash-death-sliced` | 2 | 2,547,578 | 7,885,407 | 184 |
| large | `all-death-death` | 3 | 5,835,414 | 13,905,881 | 483 |
| large | `all-silence-death` | 3 | 11,511,386 | 28,512,049 | 666 |
| large | `far-crash-death` | 3 | 1,251,644 | 2,888,129 | 104 |
| large | `after-crash-crash-death` | 2 | 850,932 | 2,666,060 | 69 |
| large | `once-crash-crash` | 2 | 1,871,398 | 5,314,064 | 98 |
| large | `once-crash-silence` | 2 | 1,843,908 | 4,074,170 | 171 |
| large | `near-crash-pause-death` | 2 | 705,559 | 1,710,714 | 88 |
| medium | `near-crash-crash` | 2 | 2,291,266 | 6,744,202 | 93 |
| medium | `after-crash-silence` | 2 | 658,858 | 1,369,006 | 74 |
| medium | `chain-crash-silence` | 2 | 348,723 | 671,542 | 52 |
| medium | `once-crash-death` | 2 | 224,553 | 664,357 | 14 |
| medium | `near-crash-death` | 2 | 168,866 | 439,378 | 16 |
| medium | `near-crash-pause` | 2 | 87,617 | 200,646 | 6 |
| medium | `fork-crash-refusals` | 2 | 175,347 | 409,444 | 8 |
| medium | `far-crash-join` | 1 | 34,470 | 73,200 | 2 |
| small | `far-death` | 3 | 18,261 | 34,030 | 3 |
| small | `near-crash` | 2 | 15,227 | 33,947 | 1 |
| small | `once-crash` | 2 | 28,484 | 60,213 | 2 |
| small | `once-silence` | 2 | 48,821 | 86,556 | 5 |
| small | `after-crash-death` | 2 | 22,173 | 52,523 | 2 |

The small ones are in `make test`. `make model-check` adds the medium ones, and `MODELS=large` runs the rest.

## What it found

**A wrong answer, from a crash and one death** (mended in 77aa674). A client that rejoined sent `Locate`, in case an announcement had been lost.
But `Locate` also tells the scheduler that the client has given up collecting. So the client could take `y` from a worker that then died, while
its `Locate` let the scheduler remake the random `x` and repeat the write. It returned a `y` that the file did not fit.
The real client and the simulator's both did this, and the simulator had not shown it. Now an announcement names the `Locate` that it answers, and the client ignores older ones.

**A backup can be confirmed a moment early**, which is left. After a restart, a copy that the state lacks is released, and may then be ordered again.
The report of the first copy is taken for the second. If the holder dies in that moment an `at_most_once` value is lost, and its graph fails loudly.

Reading the futures' code beside this showed a third, which no model covers. A small result is delivered without a sync, so after a power loss
calls ran again although their futures were done (`test_a_call_whose_future_is_done_does_not_run_again_after_a_power_loss`).
A sync for each would hold up every graph's messages. Instead, a client that rejoins first cancels the calls that it has seen end.

## Planted bugs

`tests/mutants/hunt_models.py` plants each bug of `bugs.toml` that names a model. Of 34 tried, it catches 29.

| Removed | It finds |
|---|---|
| The sync of a grant; failing a granted run that is lost | A second start |
| The sync of a mismatch, a repeated write, a join, a dismissal or an announcement | A wrong answer or last write, for each by itself |
| `misses_reports`; saying reports again; waiting for every worker; cancelling strays; the fence for strays, or for a run that is stopping | The same |
| Comparing fingerprints; the rollback's fence; halting while the client collects | The same |
| The skipped assignment numbers; the sync of `Restarted` | A number used twice |
| The sync of a graph's start | A sound worker dismissed |
| The gate's check of the assignment, and nine parts of rejoining | A run that never ends |

It misses five, which break nothing that it checks. None is needless.

| Removed | Why it stays | Caught by |
|---|---|---|
| The sync of a failure | A detached graph that was reported failed, or cancelled, would run on | The simulator |
| The skipped tickets | Inventories void tickets, but packs are named from the same counter | The simulator |
| Releasing stray values | They would leak until their graph ends | The simulator |
| Telling of deaths in the outage | Fetches would have to time out | The simulator |
| Halting a graph until its client rejoins | A graph that was cancelled in the outage would run on, and so would calls that have ended | The simulator |

The models were tuned on these bugs, so the count flatters. The first twelve models missed 13 of the 34, which showed where they were too narrow.
The first assignments were in a step that syncs, so they could never be lost. A random value never came out the same twice,
so a mismatch that a crash had lost was always found again. No living peer failed a fetch, and without that the sync of a repeated write looked needless.

The simulator's negative seeds had missed most of the removed syncs: six of them, in 600 seeds each. They now check that each step that cannot be undone asks for one,
and catch each of those within 30 seeds. They also check tickets, and that a graph waits for its client.
