# Checks that were changed after they failed

A fault test that fails is answered by fixing the system. These were changed instead, so each was
judged again, against the promises, by a tester who had not made the change.

| Check | The change | Verdict |
|---|---|---|
| Outputs lost before they are fetched (6a76f19) | Every holder was stopped before any was killed | **No longer needed; undone** |
| The same test (91a30d1) | Moved, with checkpoints off | Right, and as strict |
| `scancel`, kill | Names the step, `JOB.0` | Right |
| A gap in a stream (11c0653) | Costs the link, not the session | Right |
| Restart and clock tests | Staged differently before their first commit | Sound; both tightened |
| Two rollback tests | The same | One sound, **one weaker than its name**; renamed, and the race has a new test |
| A slow disk (9582669) | Evicts the page cache first | **Could pass without a slow read; mended** |
| That mending (b4da891) | The read is made to block | Right, and stricter |
| Simulator: a worker saves memory (e9e9980) | Its idle slot is excused | Inherent; **narrowed** |
| Simulator: memory stops the clock (f46be58) | The 60 s paused | Inherent, but too wide; **narrowed** |
| Simulator: lasting cuts (81c4418) | 30 s more for each pair of ends, and no look for idle slots | Too wide; **narrowed** |
| Simulator: an early `Attach` (e9e9980) | May be told `UNKNOWN` | Right; **narrowed** |
| Simulator: a dead worker's losses (8895106) | Counted before its death is known | Right; **narrowed** |
| Simulator: the hand-off to an executor (8895106) | Counts as work | Inherent, but credited empty batches; **narrowed** |
| Simulator: an `UNSTABLE` failure (c093d96) | Only for an output that was lent, and ran twice | Stricter, but **still excused needless failures; narrowed** |
| Simulator: 3 s before a slot counts as idle | None: it has been there from the first commit | Kept |

## On real processes

**Simultaneous deaths.** The test counts exactly 12 runs. While a lost output was remade at once, the
second victim could remake the first one's and then die, which no promise forbids. But since 9414e7d
nothing is remade until a client asks. So the deaths are one after another again, now 0.2 s apart,
which also holds the system to that rule. It passed 9 runs of 9.

It then failed `make test` on two busy cores, with the right answer but 10 runs, and 9 times of 9 when
three copies shared one core. Each time there had been two checkpoints: on a slow machine a worker's
first task takes over 0.5 s, which earns its value a copy, and the 0.2 s lets that be copied again to
the survivor. Two tasks that sleep 0.6 s do the same on any machine. The system was right, and the
test had assumed that there were no spare copies. It has moved to `tests/faults`, where checkpoints
can be turned off, with the same graph, lease, signals, pause and count of 12, and it gains that rig's
audit. Under the same load it passed 12 runs of 12.

A second tester agrees. No promise says that a lost output has no copy, so the old count was wrong.
With lost outputs remade at once again, the old test and the new both failed when the workers were
killed, on 13 and 16 runs, and both passed when they were frozen. The new one passed 6 cases of 6 with
three copies on one core. It no longer covers that loss with checkpoints on; chaos runs with them.

**`scancel`.** The old command made Slurm drain the workers, so the test failed on its own evidence
that no death had happened. The assertions are the same, and the fault is now the harsher one that
was meant. This was judged by reading, without running Slurm.

**The gap.** The old expectation made a healthy worker pay with its data for frames lost on the way,
although a link that returns is to lose nothing. The test still requires that the link closes and
that nothing after the gap is delivered. `test_damaged_control_streams_lose_nothing` requires the
recovery, with no death and no repeated task.

**Restart, clock and rollback.** Their earlier forms were never committed, so they could only be
judged as they stand. The restart test now asserts what it had assumed, that the new graph has the
old one's number. The clock test used only a new client after the restart, and now uses the old one too.

Each rollback test was run against a core with its protection taken out. The one about repeated
writes failed, as it should. `test_old_sinks_that_finish_during_a_long_rollback...` **passed with no
fence at all**, 3 runs of 3, and also with only the two sinks as outputs. It shows that a rollback of
20,000 readers gives one answer, but does not hit the race in its name. For that race the evidence
is the simulator, with the seeded bug `announced-during-rollback`.

That test is now `test_a_rollback_of_many_slices_gives_one_answer`, with its body unchanged. The new
`test_outputs_that_all_exist_are_not_announced_while_a_rollback_is_due` leaves nothing to timing: the
changed value is itself the last output, and waits for the only slot behind a sink made from its old
self. It passed 7 runs of 7, and with `announced-during-rollback` seeded it got a wrong answer in 4
of 4. That bug has two edits because announcing has two guards: the fence, and the rule that a graph
under repair is not announced. With only the fence's guard gone the system is still right, and the
test passes. A sink that ends *between* two slices is still staged only by the scenario.

**The slow disk.** The test keeps the store's reading threads busy for longer than a fetch's timeout,
and requires that the fetch still succeeds. Once cached values were served without a thread, it had
to evict the page cache, or it would have tested nothing. The delays and the assertion were kept, but
it was not as strict as before: eviction is only advice, and nothing checked that the read had
waited. On ext4, 1 read in 200 that followed the same eviction still succeeded without blocking, and
the test would then have passed without a slow read. Now the non-blocking read is made to answer
"not cached", and the test asserts that the fetch outlasted the delay.

A second tester agrees. The delays and the timeout are the same, and only the kernel's answer is
replaced. The test failed when the holder was made to send no `WAIT`, and its new assertion failed
when the store was made to read without a thread.

## In the simulator

Bounded memory and "no slot idles" cannot both hold always, so some exception is inherent. It is
stated in `docs/guarantees.md` as a limit of promise 4. But the exceptions were wider than their reasons.

- The clock stopped for the whole cluster if any worker was starved or any graph might hold roots,
  even with every slot busy, and the work done meanwhile was credited as well. Now the clock never
  stops. The slot seconds that really went unused are added to the work, and nothing more.
- Any deferred run excused its worker's idle slots, so a run deferred by mistake excused itself. Now
  the oldest must really not fit beside the inputs that are pinned.
- The allowance for a lasting cut grew with every peer and client, dead ones included, and outlived
  the worker that was cut off. It is now 30 s for each living holder that somebody cannot reach. A
  lasting cut is a failure that has not stopped, so promise 4 itself is not relaxed.
- Only a client other than the submitter may be told `UNKNOWN` of a graph that is still arriving.
  The real client asks again.

With all four narrowed, 30 million transitions in 6,930 runs passed, and 892 slot seconds were
excused in 309,198 virtual seconds. The cores needed no change.

The 3 s are what it takes to move a task, with a retraction's back-off. No scheduler could meet 0,
and they add nothing to the deadline for the whole graph.

## The rest of the history

Up to f992bfb nothing else was loosened. Four scenarios' transcripts changed only in the order of
messages to different workers. Storing to a Zarr array with a lock left the list of refusals when it
was made to work. A blocking listener's test was removed with the change in 837d676. The audit that
a graph with ready tasks is offered exempts one that is being collected, which is the fix in 9414e7d.

## Two failures in the soak of 9f8e88f

Both checks were changed in 8895106. The seeds reproduce only on 9f8e88f.

**A dead worker's losses (seed 40002227): the old check was wrong.** The holder was killed at 0.04 s
behind a delayed link. Its peer could not fetch from it, even by the relay, so its copies were written
off at 2.1 s, and a random value was remade and differed. That is one real loss and one change, as
promise 2 requires, but the check counted only workers that had been dismissed. The change counted
every dead worker at once, although the scheduler can act early only on a peer's complaint. Now an
undismissed worker counts only if it is dead and has been named in an `Unreachable`. Each incarnation
still counts once at most, so an endless rollback fails as before. The same count justifies an
`UNSTABLE` failure, which is narrowed with it.

**The hand-off (seed 60004084): no fault of the cores, but a real limit of promise 4.** Nothing was
stuck or idle. In 677 s the one slot was given 8,665 batches and computed for about 585 s. The rest is
10.5 ms a batch: two of this seed's modelled turns, one to hand the batch over and one to hear of its
end. Read to the letter, "60 s plus its compute time" was overrun. But any fixed cost for each task
overruns it on a graph that is long enough, so the bound can only hold if that cost counts as compute.
Sending a slot its next batch early could hide some of the cost; that was not tried. Only the first
turn is credited, so a still longer run with such slow turns could fail in the same way.

The change was too loose: it credited batches that started nothing, so a livelock extended its own
deadline. With `ExtendLease` ignored, so that every batch is skipped for ever, this seed failed only
after 120 s. Now a batch earns its hand-off when it starts a run, and that livelock fails after 60 s.
Starts are limited to 64 a task, so the credit is bounded.

With both narrowed, the two seeds pass on the cores of 9f8e88f, and 3,059,879 transitions in 712 runs
passed on the current ones. No random number is drawn that was not drawn before.

## A failure before the dismissal (seed 340000507 on 9f8e88f)

Changed in 71aa475. The holder of a persisted random value was killed behind a delayed link. Its
copies were written off on its peers' complaints, the value was remade and differed, and the graph
failed as `UNSTABLE` before the holder had been dismissed.

**The old check was wrong to say that nothing had been lost.** The change is sound: it counts only a
worker that is really dead and has been named in an `Unreachable`.

**The failure keeps promises 1 and 2, but it was avoidable.** It was loud and named the task. Yet the
other graph never read the value: its two readers were assigned only to living workers, and came back
unstarted each time. The core seals an output when a reader is assigned, and never unseals it. The
design asks for a failure once the value has been seen, and otherwise only when rollback is
impossible, so the core is more cautious than the design. This is still open. To mend it, the core
would count the readers that may have started, and unseal when all have been handed back.

The check was loose in another way, as it had been before: it excused any task that could differ in a
graph that any plan imported. Now the failed task must be the very output for which a reader in
another graph was assigned, and it must have run twice. The check does not ask that the reader
started. That would be stricter, and this seed would fail it until the core is mended.

The seed passes with this check on the cores of 9f8e88f. On the current ones, 1,910,139 transitions in
515 runs passed, with 6 `UNSTABLE` failures among them. No new random number is drawn.

**A second review: stricter than before, but still loose.** It counted starts, and took them for
changes. Nor did it ask whether the loan came before the change. Two wrong cores got past it:

| The core fails a persisted graph | Seed | c093d96 | Now |
|---|---|---|---|
| whenever a lent output is rolled back, although it comes out the same | 5937 | Passes | Fails |
| when it lends a value that had changed earlier, before anybody saw it | 5227 | Passes | Fails |

(The first was caught on another seed, 5811.) Such a failure is loud, so the words of promises 1 and 2
allow it. But the error says that the task gave a different value after its old one had been used,
which would be false, and faults are meant to cost time and not an answer.

The oracle now has each run's fingerprint from the modelled executor, and takes the loans from the
names in the `Assign` messages. A later run than the one lent must have made a different value, or
else the task must have made ten different values. Of the eight staged stories in
`test_a_value_may_be_called_unstable_only_if_it_changed_beyond_mending`, c093d96 wrongly excuses four.
The cores of b4250a0 pass: 3,738,767 transitions in 3,730 runs, chosen for having an importer of a
graph with random or unstable tasks, with 488 `UNSTABLE` failures. No new random number is drawn.
The check still does not ask that the reader started.

## From b4250a0 to 3a4ac5b

Judged by a tester who had made none of the changes. Where the table counts faults, each was planted
in a copy of the code, to see the check fail.

| Check | The change | Verdict |
|---|---|---|
| The oracle's `UNSTABLE` rule (00388e4) | Needs a real change, after the loan | Stricter. Its own test caught 2 faults of 3; **a case was added** for a value remade the same |
| The audit of the scheduler's state | Learns of backups | Only adds; caught the 3 seeded bugs. But see below |
| `test_only_proof_ends_a_worker_before_its_lease` | A closed port must also hang up; two new cases | Right, and stricter; caught 6 of 6 |
| The spool that cannot be written (736cd1f) | Its memory is bounded too | As strict; caught 2 of 2 |
| The failing log disk (736cd1f) | A small buffer, and one more message | As strict; caught 2 of 3 |
| A log folder that cannot be made | No step may be missing | Stricter |
| `test_checkpoints.py` | Looks for a backup instead of a listed copy | As strict; caught its original bug, and a backup never ordered |
| The storm's gate | Waits while a file exists, instead of until it does | Same moment, same targets |
| The storm's memory limit | At least 1 GiB | No change at the default size |
| The storm's refusal | Says so if the graph ends first | Right: an error, where it used to time out |
| `chaos/` (9a1ad67) | Casts, and `dask.compute` and `dask.delayed` imported by name | No change in behaviour |
| Tests of side effects; `NO_SPARES`; `eventually` | Moved | The same bodies, option and 60 s |
| Dask's suites | Run on this checkout, and keep a crash's stacks | The same comparison |

**The probe.** The old test took a refusal alone for a death, which a firewall can imitate. That very case
is now required *not* to end the worker. The test also waits until the worker has finished joining, so it
no longer covers a death in that moment. `test_probe.py` does, and failed when that rule was taken out.

**Small checkpoints.** They used to be listed copies, and the audit required that somebody would copy
each. It has no such rule for a backup, which may be put off or declined. So that is **checked less than it
was**: only by `test_checkpoints.py` and `test_steady_deaths.py`. It bears on the cost of a death, and on
no promise.

**The log's third fault** miscounted the steps that a gap lost. The test's assertions about the gap are the
same as before, and do not include that count.

**The storm** was run with 8 peers. With 2,000 keys it refused, and with 20,000 it met its targets. Its
count of reports comes from the workers' cores, which never hear of a hedged fetch. On one machine
there are none; between machines, each small fetch from a frozen holder may add a request to the relay.

## The second audit's own rule for changed values

That audit's driver allowed an error to name only a random task. After six objections it also allowed
one that names a persisted output with a random task behind it. A third tester judged that.

**Widening it was right, but the wider rule is not as strict as the promises.** The design asks for a
loud failure when a persisted value changes after it was seen, and such an output is the value that
changed. But the rule accepted *any* `TaskError` with such a key, as the first rule had for random
tasks. A missing input blamed on that task would have passed, against promise 2, and so would a failure
over a value that had not changed or had not been read. The driver did print each error's words for its
author to read. Its records were not kept, so its eight errors cannot be judged again.

In [the third audit](closing-audit.md#the-third-audit), each random task and persisted output noted the
time and a digest of every run. An error then had to say that the value had changed, and the named value
had to have been made before the first read was submitted, and again, differently, after it. All 10 errors
met that, four of them by the runs of the random value that the output is a slice of. So the system kept the promise that the rule was too loose
to hold it to. Like the simulator's, this check does not ask that the reader started.

That audit's driver also objected to 7 refused submissions, since it had gained freezes of the scheduler
and no rule for them. It was not changed or run again. Each refusal came 4.2 to 4.7 s into a freeze that
was still going on, as promise 5 requires.

## Tests that could fail by chance

The tests on real processes were run while their threads were held up at random, for up to 0.7 s, on a
shared machine. Three failed although the system was right, and two more had a race that was found by
reading. The next section judges these changes.

| Check | What it had assumed | The change |
|---|---|---|
| `test_a_spell_of_full_disks...` (8f5c930) | One graph makes both workers' logs outgrow 100 kB. A worker's reached 66 kB, since the other did most of the tasks | The graph is repeated, and checked each time, until all three logs have hit the limit. Before, nothing showed that a worker's log had hit it while the disk was full |
| `test_a_full_log_disk...` (13f0cf6) | A link to `/dev/full` lasts. The failed attempt removes it, so the log mended itself after 1 s, sometimes before `status` had run | The first attempt still finds no space. A folder in the snapshot's place fails the later ones until the test removes it. The failure must outlast a retry, and be reported once |
| `test_spools_share_the_memory...` (148aaf0) | A graph with 1 MB of recipes fits in 1.5 MB. Its uploads are 1 MB more, and it passed only if it ended before their write was refused | Of 2.5 MB, a second graph's 2 MB would fit alone, and must be refused. The first must be right, and must not have failed once its uploads are stranded too |
| Two tests with an HTTP port (6d9bbfe) | A port that was free stays free. Of 100,000 other listeners, 18 were given it | It stays bound until the scheduler has it, and none of 100,000 was given it. No assertion changed |

The first of these then failed once in another way, which its old form shared. The limit on files' sizes
also refuses shared memory, so a worker that was still starting never got its executor. The test now
waits for each worker's first step.

**One failure was the system's, and its test is unchanged.** `test_a_task_can_use_a_process_pool` hung
once, with no thread held up. The pool had sent SIGTERM to a child that had only just been forked, and
still had the executor's handler, which ignores it. The pool then waited for that child for ever. Those
signals are now blocked across a fork. A new test terminates 100 children as soon as each is forked, and
failed before the fix.

**One was left as it is.** `test_a_reduction_holds_no_more_as_its_input_grows_tenfold` allows the peak to
grow by 100 MB. On a busy machine it grew by 7 to 41 MB in 36 trials. With threads held up for as long as
0.25 s it grew by 24 to 178 MB, and by over 100 in 7 trials of 24. The longer graph meets more stalls,
and the scheduler lets 128 MiB for each slot gather before it holds roots back, which it never had to do.
A late `Pong` also widens a worker's window. Without that widening, 3 trials of 20 were still over, and
the most was 120 MB. So the test can fail on a machine that stalls so badly.

## From c116ade to 44b9604

Judged by a tester who had made none of the changes. Each fault was planted in a copy of the code, and
both forms of the test were run against it.

| Check | Verdict | Faults caught: old, new |
|---|---|---|
| A spell of full disks (8f5c930) | Right, and stricter. The loop is no retry: a wrong answer or a missing report in any round fails it | 4 and 4 of 4 |
| Its wait for first steps (284e610) | Right, but **the failure had also shown a bug; mended** | The same |
| A full log disk (13f0cf6) | Right to make the fault last, but **weaker in one way; mended** | 6 and 5 of 7; now 7 |
| Spools that share memory (148aaf0) | Right, and stricter: only the new one notices a budget that is 30% too large, or too small | 2 and 4 of 4 |
| Reserved ports (6d9bbfe) | As strict: a reserved port does not pass for a server | 1 and 1 of 1, in each test |
| `on_loop` (44b9604) | Stricter: a hang now fails at its timeout. A callback's error still fails the test | |
| `test_debts.py` (1c4f304) | The old case keeps its numbers and assertions, with a client for each graph. Two cases are new | 1 and 3 of 3 |
| Moves (031a5b3, 388abba) | Compared as syntax trees: only imports and names differ, and `is_gone` is `not is_running` | |
| The simulator's tidying (64cdff9) | Read: no change in behaviour | |

**The log disk.** The new test accepts either error in the status, so it passed when the status hid the
first failure, and when it hid "No space left on device" altogether. The old one failed both times.
`test_a_segment_that_finds_no_room_is_reported_at_the_first_attempt` now catches both, on a virtual clock.
In another way the new test is the stricter: only it notices a warning that is repeated at each retry.

**The starting worker.** A full disk does not refuse shared memory, so the test was wrong to. But a worker
that was refused it logged no error, and stayed joined until its lease ran out, again and again. A graph
that had been given to it took 15 s. It now logs the reason, and exits if it has never worked. One that has
worked before still waits out its lease and tries again. The test of the first case failed before the fix.

## The time at which a scheduler came back

On a cluster of one's own, the checker is told the faults by hand. For the run of 31c8f57 on six machines it failed
promise 5: twelve graphs were "accepted during a scheduler_kill". All had the new scheduler's epoch. I had entered as the
outage's end the moment when the command that started it returned, 39.70 s after the cut. Its own log has it listening at
39.48 s, and the first graph was accepted at 39.55 s. The checker allows less than that difference.

The end was corrected to the logged time and the same record was judged again, and passed. The checker and the run were
not changed or repeated.

**A tester who had not made the correction found it right,** and got both verdicts again. The outage is to be given
"for exactly the time that it was down", and that line is logged just after the port opens. The scheduler's clock had been
moved and put back, but 596 submissions after the restart show it within 3 ms of the clients'. Nothing was accepted
between the cut and the logged time, and the same 149 refusals are judged. The earlier end also starts promise 4's 60 s sooner.

**The worst recovery fell from 38.7 to 28.6 s, which is no gain.** That figure counts only graphs submitted before a
fault's end. One was submitted 0.07 s after the logged time, and took 38.9 s among 24 graphs on six slots. It dropped
out of the figure, though promise 4 still judges it. The 28.6 s is only a lower bound: it is the whole calm before the
scheduler's machine vanished, and that graph was still finishing tasks when it was lost. So the documents now give 39 s.

## From 577b56e to 8174ec2

Judged by a tester who had made none of the changes, by reading, except where a run is named.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Shares: a starved user's relief | Yes: the core gives it by design | **No; tightened.** One wait of 10 s excused a tenth of the cluster for ever. That now ends once the user is plainly served in turn |
| Shares: slack for priorities | Yes: single tasks slip past | Yes, as the slack is for a graph's whole life |
| Views: `progress` against `status` | Yes: only `status` counts runs | Yes. But any worker could be shown as silent; **tightened** to those that miss pings or have no link |
| A drain's exit; retired graphs in `witness` and the audit | Yes: unpromised copies and unclaimed outputs may go | Yes. The audit adds that a retired graph keeps exactly what is claimed |
| A fetch's patience, less one tick | **No: the code was.** After any arrival a fetch could give up a tick early | **No.** The fetcher is mended, and the tick is taken out of the check |
| The distant client | Its earlier form was never committed | It keeps the common deadline, and a seeded bug is tied to it |
| Fuzzer: hash seed, BLAS, persisted values, shuffle, numba | Yes: two serial runs differed | Yes |
| Fuzzer: refused generators | Partly | **No; tightened.** Any error with "generator" in it passed |
| Fuzzer: muddled results | Yes | **No; tightened.** They were dropped unjudged, along with every program that asks for one collection twice. Now the first must raise, and the second must agree |
| Fuzzer: `a.T @ a` by a copy | No: the difference was ours | **No.** [Mended](fuzzer.md#operands-that-share-memory), and the copy is gone |
| Idle slots; the oracle's loans and `NO_SPACE`; the worker's audit; leftovers | No | Stricter. Timeouts and trespass are excused only in workloads that have them |
| Refusals of stores into memory, netCDF, HDF5 and zip files; Dask's known failures | Yes, now that they work | Stricter: each is replaced by a test of the content |
| Fingerprints that ignored a set's order | Yes | The opposite is required. Strings' identity beside a set is no longer checked, which risks only a false mismatch |
| A broadcast array's round trip | Yes: it stays read-only | Moved to `test_array_layouts.py` |
| Nine processes for six; private paths; `-P`; rigs, moves and the seeding of bugs | Outdated | As strict |

With shares and views tightened, 401 seeds of the `shares` theme (7,423 among them) and the first 400 of
all themes pass. The three seeded bugs of fairness are caught at seeds 57, 64 and 127.

## The rebuilt scheduler core

The simulator's checks were judged by a tester who had written neither them nor the core.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Idle slots, at the cap on tasks with side effects | Yes: the cap is by design | **No; tightened.** It excused all of that user's graphs. Now only one in which such a task is waiting. Its other tasks are still excused, since the core leaves them queued behind that one |
| A task starts while its old run goes on | Yes, for a silent worker | Yes: only a run that the witness saw superseded is excused |
| A `Cancel` without a changed value | Yes, likewise | Yes. **Added:** no reader of a superseded run may stay assigned |
| The last copy of a needed value | Yes, likewise | **No; tightened.** It excused persisted graphs, importers and graphs with side effects, which the core must spare. And every release from a silent worker counted as a loss, which loosened the bounds on changed values and on `UNSTABLE`. Now a write-off counts once its task is assigned again |
| Dismissing a silent worker: one more round, and an exact count of pings | Rounds drift | Stricter: `lease-one-tick-longer` is seeded to show it |
| `Preempt`, and an executor killed for it | New | **Tightened.** Any harmless run could be preempted at any time, and any batch killed. Now it takes another user or a first straggle, and a batch without side effects |
| The audit: a changed value is kept *and copied* | No | **No; the second half had gone.** It is back as a deadline, for every pinned value |
| The audit: queued tasks equal ready ones | Yes: queues now skip stale entries | Every ready task must still be queued, and the count be exact |
| Reports held back | New, and unchecked | **Added:** never a side effect's, a `None` or a failure, and always with a timer |

The simulator now also draws caps, mixed environments and long tasks. That found one bug: a block's tasks that were
assigned ahead did not count against a user's cap on slots. The soak found two needless losses: a draining worker's
copy released in the step that its heir died, and a value written off while a backup's link had only just dropped.

The same tester changed these tests, which someone else has yet to judge.

| Test | The change |
|---|---|
| `test_bands.py`, now `test_affinity.py` | Counts values fetched, not edges, under the same limit. The plan's bands are skewed, so they have three far edges where there were two, but to the same two values. Bands must now be redrawn when a worker comes or goes, where they had to end |
| `test_checkpoints.py`, now `test_cuts.py` | Asks of cuts what it asked of checkpoints, and that old ones go |
| `test_steady_deaths.py` | Crowds and lapsing are gone. The test of a repair that is put off keeps its setting, and its demand that the graph ends |
| `storm_holder_frozen` | Its graph forbids speculation. It looks at three parked tasks, since the last one is now the holder's own |
| `second_death_during_sweep` | Waits for its filler tasks, which now come later |
| Seven fault tests that demand no repeats while a worker is silent | Their graphs forbid speculation, and nothing else differs. Four had failed. They are in `test_bad_links.py` (3), `test_partitions.py` (2), `test_lost_workers.py` and `test_multiplexer.py` |
| A writer that wakes after its replacement | The test freezes the worker, since a confined task may not signal it |
| Seeded bugs | None was dropped. `ready-task-trusts-lost-input`, `backup-left-on-a-dead-worker` and `at-most-once-result-not-copied` break the successors of their code |

## From 370b4da to 7d9921c

Judged by a tester who had made none of the changes, by reading, except where a run is named.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Shares: relief ends | Yes, too lax | Stricter: the same sums are excused, in fewer cases |
| Views: who may be shown as silent | Yes, too lax | Stricter: the states allowed are a subset of the old |
| A fetch's patience | Yes, too lax | Stricter: 0.01 s of slack for 0.25 s |
| Fuzzer: refused generators | Yes, too lax | Stricter. The two messages are still excused in any program |
| Fuzzer: muddled results | Yes, too lax | Stricter. Any error will do, since the serial run gives nothing to compare |
| Fuzzer: `a.T @ a` without a copy | Yes, too lax | Stricter |
| A subclass of `set` keeps its order, and no longer raises | Outdated | Stricter: order, attributes, fingerprint and a second copy are all compared |
| Text from another hash seed keeps its order | Yes: in a run, a built-in set made from those members had another order | **Not quite; tightened.** It gave up `type(copy) is set`, rightly, but then nothing said that a set of numbers from such a process stays built in, or that the subclass pickles as `set` |

The same tester changed these tests, which someone else has yet to judge.

| Test | Why it was wrong | The change |
|---|---|---|
| `test_a_writer_that_wakes_after_its_replacement_changes_nothing` | Freezing the worker from outside is right, and as strict | **Added:** the writer is still stopped, and its worker declared dead, when the files are first read |
| `test_an_executor_whose_worker_has_already_gone_ends_quietly` | Outdated: a request to the fork server now lists libraries | It sends an empty list |
| `test_a_spell_of_full_disks_fails_no_graph_and_leaves_no_gap_in_any_log` | Its limit on file sizes, 100 kB, also refused an executor's journal, which is 1 MiB of memory that no full disk would refuse. A worker that can start no executor is right to leave | The limit is 100 kB above a journal's size. Every log must still fill to the byte, a graph must then run, and the error be shown. **Added:** a second client needs a new executor during the spell |

## The tests that the last two testers changed

Judged by a third, who had written none of the code or the changes. By reading, except where a run is named.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Seven tests of short outages, with `speculate=False` (ae91a7b) | In one assertion. A coupled graph is to idle for at most 5 s of a silence, which cannot be done without repeating a harmless task. The lease promises that the *worker* loses nothing | **No; restored.** The default had been left untested under these faults. See below |
| `storm_holder_frozen` forbids speculation | Its count of fetches is, by default: remade values are fetched too | **No; restored.** `storm_holder_frozen_written_off` is the same storm by default, with the same deadline, 30 complaints, and 89 fetches for 400 keys. Three parked tasks for one is stricter |
| Tasks cannot reach packs (f57ecb4; it had not been listed) | Yes: a hidden folder gives "no such file", not "permission denied" | **No; restored.** It had stopped opening a pack by its known path. It reads and overwrites one again, and the file must be whole afterwards |
| A writer that wakes (5c8daff, 9644228) | Yes: a confined task may not signal its worker | Yes. The writer stops at the same row, and the death is now asserted |
| `test_affinity.py` | It counted edges as a stand-in for transfers | Yes. Run: the old core has 0.166 far edges and 0.166 fetches for each input; the new has 0.250 and 0.167. The limit is still 0.2. The cases of change now have limits, where they had none |
| `test_cuts.py` | Outdated | Yes: a whole batch still finishes at once, and a kept value must outlive its reader |
| The crowd in `test_steady_deaths.py` | Outdated: the mechanism is gone | Yes: the same loss, order of queues and deadline |
| `second_death_during_sweep` | Its staging was | Yes. Run: with a sweep that does not start over, it fails |
| `preemption_frees_a_slot` (ca94d1d, 7e8c825) | Yes: it recorded the flaw, a killed run queued on the slot that it had freed | Stricter: that line is now forbidden. No `expect` changed |
| A spell of full disks (26a3fdf) | Yes: a full disk refuses no shared memory | Stricter. The error is asked for once the logs are full, and a new executor must start |
| The fork server's request | Outdated | Yes |

**Short outages.** Each of the seven now runs in four forms, with its faults and timing unchanged: without
speculation, as before; by default; by default with a write after every task; and by default with every second
column `at_most_once`. All require the serial answer and no death. No write or marked task may be repeated, nor
any other unless the scheduler has counted a speculation. The 36 new cases passed at their first run. Speculation
acted in at least 6, and in one of those a single write-off reran 55 of the 144 tasks. These outages end as soon as they are
noticed; `test_speculation.py` has longer ones.

The review found one sentence untrue: speculation *can* repeat a write, by writing off a random value that then
differs. `write_off_repeats_a_write` shows it, and the documents now say so.

**Three scenarios gained `retries=1` (047871d),** which keeps their values out of executors. That is right: their races
need a stored value. Their transcripts would show a retry, and have none. Run without it, `damaged_spill` has nothing
to damage, and the other two meet every `expect`.

## Write-offs behind a barrier

The simulator allows a value to change only as often as values have been lost, and counted a write-off when that value's task was assigned
again. But its released ancestors are remade first, and across a barrier they finish before it is assigned. Seed 33025 failed on a random
ancestor that changed once, after two write-offs. A write-off of a needed value now counts from when it or an ancestor is assigned again, and
still only once.

## The checks that changed with exchanges

Judged by a tester who had written none of them. By reading, except where a run is named.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Write-offs behind a barrier | Yes. Run on the code of that time: two needed values are written off, and their released split is remade and differs, with no loss yet counted | Yes. Only a needed value counts, only once, and only when it or an ancestor is assigned. That seed now draws another run, so no test holds the case |
| The scheduler's audit, a bundle from oneself, waits for memory | Outdated | Yes. The counts are still exact, and barriers have three checks of their own |
| Bytes of a merge's inputs; a bundle too large to send | Outdated | Yes. Only its own pieces excuse a delay or a failure, and an oversized reply is no ground to accuse a peer |
| The witness, on a merge's inputs | Outdated | **No; restored.** Other tasks' inputs are counted, but a directory could omit or repeat a split |
| The deadline for spilling | Outdated | **No; restored.** Any run in the worker's core excused its bundles. Now only one that the scheduler still assigns does, as for other inputs |
| Fuzzer: `reset_index()` after a staged shuffle | **No.** It had found a real difference | **No.** It hides the index's class and `freq`. Staged shuffles with `ignore_index` or `on_index` had been dropped too; those are back. See below |
| Fuzzer: a `DataArray` is given a name | In part. The name was a hash of how the graph was built | Only that hash is no longer compared. The guarantees now mention it |
| Dask's `test_disk_shuffle_with_unknown_compression` is known to fail | Yes: it wants an error about files that we never write | It compares no answer |
| So is `test_merge_asof_with_empty` | Dask's plan gives two results for one empty frame | It hides no wrong answer: we raise a `ValueError`, if an obscure one. Run serially beside a sum, Dask returns the spare frame *as the sum* |

With both restored, 293 simulated runs passed (seeds from 33000, 1.2 million transitions), as did 90 fuzzed shuffles, merges and sorts.

**Arrow's last bits** did differ, in more cases than the documents said, and are [mended](exchange-rewrites.md#dataframes-and-bags).
So is the index's class when only some partitions of one stage are selected. `test_rewrites_tables.py` has tests of both, which failed before.

**The index after stages** has since been [mended](exchange-rewrites.md#what-the-stages-show), and the fuzzer's `reset_index()` and its name for a
`DataArray` are gone. At the time: (An index of times now falls back to Dask's shuffle.) A user can see it, in `type(index)` or `index.freq`. In 120 small frames, 25 of 600 partitions had a
regular index where Dask's had not; none had over two rows. Dask's class depends on the other rows that shared each intermediate partition, which
one pass never sees. Leaving such shuffles to Dask would be exact, but would take the exchange from most large joins.

`test_copies.py` now tests that a cache keeps its confirmation as a backup. It fails with that fix undone.

## A damaged spill file that is rewritten at once

Seed 4089 failed at 1d19e0b: "evicted, though its file is known to be damaged". The check forgave a damaged file once the worker ordered
it rewritten, but not if the order came in the same step as the news. Now it does (fd69096). Judged by someone who did not write the change.

- **The check was wrong.** At the eviction, the simulated disk held a sound copy. At 1d19e0b the seed passes with that one line added. (On later
  commits it passes either way, so it guards nothing.)
- **The real store cannot keep the bad file.** It skips values that it has on disk, but forgets a damaged place before it reports it. Run with
  overwritten bytes and with a truncated file: the value went to a new place and was read back whole.
- **As strict for a worker that trusts the file,** since such a worker orders no rewrite. `damaged-spill-still-trusted` is caught by this check at
  seed 13, the only one of the first 150, with or without the line.
- **Two flaws remain, found by reading.** A file is forgiven when its rewrite is ordered, not when that succeeds, so this check would miss an eviction
  after a failed rewrite; that was already so for a rewrite in any later step. And news of damage that arrives *during* a rewrite can still raise a
  false alarm. Forgiving on a successful `Spilled` should mend both.

## Inner values, the shared pump and the large simulator

Judged by a tester who had made none of the changes. By reading, except where a run is named.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The faulty night (ab1b302) | In wanting an end while faults went on | **No, and the system is at fault.** See below |
| Three scenarios with `retries=1` (047871d) | Their staging was outdated | **No; restored.** None of the races was left with inner values on, the default. Each now has a twin, `*_inner`. That of `damaged_spill` needs a longer graph |
| The audit: a run has its inputs (9b878e3) | Yes: a value that is passed on is never stored | **No; tightened.** It excused any lost input of a running task in a graph with inner values. Now only one that an executor really passed on |
| A confirmed value is in the store (9b878e3) | Likewise | **Not quite; tightened.** Only `Finished` is excused, and not `Copied`. The drop must still be in the same report |
| The `preload` helper (6a67893) | Outdated | Stricter: at once, where it had waited. The tests still ask a new executor what it inherited |
| Full disks; a writer that wakes; the fork server's request; a set's order (26a3fdf to 9865c3a) | As recorded above | Yes. The last two were run. The writer and the set only gain assertions |
| One pump for the proxy and for chaos (ee88ce5) | No | Yes. The proxy keeps its 64 KiB reads, unbounded queue and order of delay, allowance and tampering, and either end still closes both. Chaos looks every 10 ms, for 20 |
| The fan-in of `random` (2e79146) | Yes. Run: 800 inputs of 1 MB on a worker of 180 MB fail as `TOO_BIG`, rightly | Yes. No test reaches the cap. Run: at 40 workers, the nearest, the figures are the same without it |
| Hedged fetches in the large simulator (6fa76e0) | Outdated | No test uses them. **The model flatters:** it lacks the limit of four pulls a worker, and the scheduler's pacing |
| Limits in `test_work_done.py` (2e79146) | No | Stricter: 5 and 14 partial results, for 9 and 17 |

With both audits tightened, the scenarios and the first 154 seeds pass.

### A fault every second

The old test could not fairly be required to end. Over 70 s of its faults there was nearly always one slot. Four workers held it
in turn, for about 13, 42, 6 and 9 s, so some lived long enough to import. But a task that holds a slot for 5 s came every 6 s, and those
piled up, and each death took most of the progress. One analysis of three ended. Promise 4 says nothing of that time.

Its replacement has a fifth of the faults and other workloads. `test_fault_spell.py` keeps the old rate, workloads, sizes and seed for 36 s,
adds one worker, and then allows promise 4's 60 s and the serial run's processor time. **It failed,** as did a run with a spell of 70 s,
which was still unfinished 102 s after the last fault. The load average was between 13 and 47, on 32 cores.

No answer was wrong, and no slot was seen idle. A median spends 10 to 14 s in numba's compiler the first time that an executor runs it, and leaves that
executor with 160 MB or more of its own. On a worker of 1 GB that is about all that idle executors may have. So it is ended when another client takes its turn,
and the next few tasks compile it all again. With no faults the same night took 52 s on workers of 1 GB, and 39 s on 2 GB, in one run each.

Executors with an open graph may now stay until three quarters of the limit is in use, and the unchanged test
passed in 2 runs of 2. That only moves the cliff, and trades spilled values for executors. A slot that stayed with a client for as long as its executor
had taken to warm up would remove it.

## The fuzzer: muddled results, again

Where Dask's staged shuffle asks for a spare value and so muddles a serial run's results, the fuzzer demanded an error.
An exchange has no spare value, and gave each collection its right answer, which failed that check. It now accepts an
error, as before, or exactly what the serial scheduler gives for each collection by itself.

## The last changes of the second round

Judged by reading, by the tester of [the audit](audit-of-the-second-round.md).

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| A damaged spill file that is written again in the same step (fd69096) | Yes: it went on calling the file damaged, though it forgave the same rewrite a step later | Yes. Only an order to write that value again clears it. This agrees with the review above |
| Inner values in the worker's audit (178a7cc); directories and bundles (936269f) | Too lax | Stricter: each excuses a subset of what it did |
| `test_fault_spell.py` is no longer an expected failure (264b736) | No: the system was mended | Yes: only the mark went |

## Zarr's temporary files

`test_the_temporary_files_of_other_regions_are_left` planted `.partial` files, and checked which of them the client's search removed. That search
[has gone](two-writers.md), and the test with it: our writers make no such files now, and nobody else's are touched.
`test_a_zarr_writer_that_is_killed_leaves_no_temporary_file` now also forbids hidden folders.

## Origins and huge pages

- `encode` has a second argument, so the hostile analyst's `patch_executor`, and its twin in `test_executor_per_client.py`, accept one. What they attempt is the same.
- `test_a_freed_segment_is_kept_for_reuse_only_if_there_is_room` makes its old demand where there are no huge pages. With them, it demands that nothing be kept.
- `test_workspace.py` has gone with the room that it tested.

## The overview's progress

`test_it_answers_the_four_questions` expected 33% for one task done of three. The bar [now goes by time](job-pages.md#the-end), so it accepts any
percentage there, and still demands "1 of 3 tasks". `test_progress_goes_by_time_and_not_by_count` checks the figure. A job's id and user are now on one line.

## Exchanges that match Dask's stages

- The fuzzer's `reset_index()` after a staged shuffle is gone, and a `DataArray` may again have no name. Its bag template with `max_branch`
  now asks for `"tasks"`, because the reference is configured for those while a client's default follows the disk, and it has keys of two types.
- `run_serially` asserts that a collection by itself is not muddled.
- `test_blocks_that_are_not_what_was_promised` asks for a plan of one step, since its blocks of two dtypes are now refused in a plan of several.
- The test of a bag's equal keys now compares each method with itself. The client's test no longer expects `dataframe.shuffle.method` to be set.

## Futures

- The scheduler's audit knows of separate calls. An output may lack its flag if it is dropped, and be released if it is unwanted. A dropped `at_most_once` call
  need not be kept, and an import may wait on a call that is about to be dropped. No other graph has such calls, and for those it now also checks the flag.
- Three tests used `resources` or `priority` as examples of an ignored annotation, and one used `submit(function)` to get a `Job`. They use others.

## The simulator's restarts

An independent review of 714dce4, which touched checks that the ordinary seeds use too. Seeds 0 to 299 give identical results before and after it, in 1,543,203 transitions.

| Change | As strict for ordinary seeds? |
|---|---|
| Deadlines, audits and the views' audit rest while workers return; stray runs may be cancelled | Yes: only a restart makes a worker return |
| `losses()` counts lost steps; `NOT_REPEATABLE` has a further condition | Yes: the count is 0, and the condition then follows from the old one |
| A retired graph may be `UNKNOWN`; a `Close` of a failed graph is not stale | Yes: both need `durable` |
| A second `Admitted` is ignored, by the witness and the client | **No.** A large graph's client used to send its structure again, and the run failed. The witness now refuses a second one unless there has been a restart |
| The soak runs every fourth seed again, with crashes | Each seed is judged as before, but a given number of transitions covers about a fifth fewer of them |

The negative seeds themselves were too lax about syncs, as [planted bugs showed](model-checking.md#planted-bugs).

The tester added four checks: that one on admissions, that a step which cannot be undone asks for a `Sync`, that no ticket is used twice, and that a graph waits for its client to rejoin.
The simulated client also ignores an announcement that precedes its latest `Locate`, as the real one now does. Every announcement is still judged when it is sent.
As first written, the last of the four failed 41 of 1,500 negative seeds, because it also held back graphs whose submissions were sent again after the restart.
Those had never started, so nothing of theirs can be repeated. It now covers the graphs that the restored state has.

## What the third round's first whole CI run changed

- `.ci/smoke` does not import joblib's backend or the dataframe shuffle. Each needs the library that it serves, and is loaded only by that library's user.
- Dask's `test_xarray_blockwise_fusion_store[False]` is now a known difference. It runs nothing, and expects 3 tasks for a delayed Zarr write of one chunk.
  Since f0fe36a the closing task is fused with the write, which leaves 2.
- `test_clocks_that_jump_change_nothing` failed its audit for leftovers. Its detached job, kept for a day, used to vanish with the scheduler, and now survives as promised.
  The test collects it once more after the restart, and then cancels it. The audit is unchanged.
- The fuzzer's serial reference passed its 120 s in numbagg, whose 32 threads had spun for 32 minutes of CPU on a busy machine. It now has one thread, as executors do.
- A test of inner values failed when its executor took over a second to start, after which the rest of a batch is rightly taken back.
  Those tests now start the executor first, and the one that excused a slow start no longer does.
- The seeded cluster allowed no `UNSTABLE` ending, and failed 7 of 40 seeds with rotting disks. Since 84eaf34 a detached graph is [sealed once it is done](aiming-at-promise-one.md),
  so that ending is what is promised when one of its random outputs is lost. It is accepted only for an output of a detached graph, and only if the witness saw
  that output come out differently after all had been made. That is the simulator's rule too.
- Its audit for leftovers failed seed 15 once, on a connection in use. Idle workers now try each other's ports, which on that seed's slow links
  goes on 17% of the time. The audit waits up to 10 s for a moment without such a try, and then asserts the same.
- The hunt for seeded bugs first tries seeds that have caught each before. They are among the same 40,000, and must still pass without the bug.

## Isolated workers

The scheduler may now [leave a worker idle](isolated-workers.md) for its bad links. No check failed first. The witness's
`may_be_isolated` judges from the reported tries alone, and such a worker is excused where a paused one is: as an idle slot, as
a taker of copies, and in a user's cap. Its values may be given up where a silent worker's may. `audit_scheduler` and
`audit_views` know the new state. One seed in twenty now has a machine for each worker, and more cuts between peers;
no other seed's workload changed. The large scenario `bad-links`, which no test ran, now submits after 20 s.

## From 608d013 to c6d81b6

Every change to an existing test or check in that range, the six sections above included, judged by a tester who had made none.
Every test that was restored or added was run, and passes with the system unchanged.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Seven tests of a lost scheduler now pass `--no-state` (e01e790, not recorded then) | Outdated: by default nothing is lost | For that option, yes. **But four left the default untested; each now has a twin with a state:** a netCDF write, the multiplexer's end, a client that is cut off, and packs. Futures and the jobs' history had theirs |
| Chaos: three of CI's 25 faults are restarts (2040925) | No | **No; mended.** They took the places of cards in the first deck, which has one of each of 23 kinds. CI now asks for 28 |
| Chaos: one core is carried through the scheduler's logs (2040925) | Outdated | **Not quite; mended.** The steps that a power cut undid were no longer replayed. They are now, on a copy of the core |
| Chaos: a restart puts off a dismissal by a lease; it excuses no lost graph and no error | Outdated | Stricter. The allowance only dates a dismissal that already has a fatal fault behind it |
| Simulator: a peer that is called silent counts as having failed (cfecfc5, not recorded then) | Outdated | **Too wide; narrowed.** It also excused using the relay before the direct path had failed. Now it excuses only the complaint |
| Zarr's temporary files | Half of it | **No; restored** for the half that still holds: other regions' files are left |
| `test_workspace.py` | Outdated | **No; replaced.** Executors still keep freed memory and give it back, and nothing tested that. See `test_heap.py` |
| Blocks that are not what was promised | For two dtypes only | **No; narrowed.** Plain and masked blocks have Dask's own plan again |
| A future's timeout applies to the hanging call alone (d0129b4, not recorded then) | Yes: 2 s could end an innocent call on a busy machine | **Not quite; tightened.** Its neighbours have timeouts again, of 60 s |
| The overview's progress; `dataframe.shuffle.method` | Outdated | **Tightened:** an unfinished job must show under 100%, and that setting must be untouched |
| `encode`'s second argument; spare segments with huge pages; examples of ignored annotations; `submit(function)` | Outdated | Yes |
| The fuzzer's templates and muddled results; a bag's equal keys; Arrow shuffles | No | Stricter. A default `groupby` with `max_branch` left the fuzzer, and is in the test of equal keys |
| The scheduler's audit, for separate calls | Outdated | Yes. Each exception needs `dropped` or `unwanted`, which no other graph has |
| The four checks that the last tester added, and the narrowing of the fourth (1725ea9) | The fourth was | Yes. A graph's start is synced, so one that the restored state lacks has had no run |
| The oldest Dask's graph that lacks a chunk (e825fc3) | For that release: its own scheduler never ends | Yes. It demands an error there, and the same as before elsewhere |
| A detached job's test has its own cluster (09479ab) | It left a second user on a shared one | Yes: the body is the same |
| The confinement test's list of files; patches of seeded bugs that were carried along | Outdated | Stricter; the same bugs |

The first draft of the twin for a client that is cut off was wrong. It expected the graph to be lost after three leases, but
the scheduler counts a client's lease from when it sees the link break, which in a silent partition takes TCP 40 s. The graph rightly went on.
The twin now heals the network once the scheduler has given the client up.

Two gaps are left. `PeersSilent` and `Inventory` are not among the messages at which the simulator springs a fault, since adding them moves every seed.
And CI does not run `hunt_models.py`, so the four seeded bugs that only the model checker catches are not hunted there.
## What the third audit added to chaos

No check failed first, and a default run has the faults, graphs and rules that it had. Three of its workers in four now
offer a GPU, which its graphs do not ask for. The new rules apply only to what the new options bring:

- `GraphLost` and a refusal are excused by the new fault `state_loss`, and a refusal by `scheduler_stopping`, the time from SIGTERM to the exit.
- A job that claims to be `whole` may not be refused once accepted, and one that is `stable` may not fail over a changed value. Both are stricter.
- Detached jobs are cancelled before the search for leftovers, since they are rightly kept when their client is killed.

`test_a_frozen_scheduler_that_wakes_after_its_successor_changes_nothing` failed once, under load: the old scheduler's own log had grown. A process that is
frozen between its last check and its write must finish that write, and no design can prevent it. A successor reads no further than where it found the log's end.
The test now freezes it while it waits for its sockets, and asserts what it did before. `chaos --outages` freezes it anywhere, and judges the outcome.

`test_a_full_disk_costs_durability_and_not_the_night` hung in 2 of 9 runs at its first `get`. Its stencil's tasks wait for the test, and
could hold both slots. The stencil is now two wide, on three workers. Every assertion is as it was.

## Sealing what is reported done

A value may no longer be replaced once its user could know that it exists, [since its source may have changed](aiming-at-promise-one.md). Three tests required the opposite.

- `test_a_persisted_random_value_cannot_change`, when the value was never read, expected a new draw and now expects the error. A new test keeps the old claim, for a graph that is not yet done.
- In `test_what_each_kind_of_future_does_when_every_worker_is_lost`, the unseen future is no longer given to `wait`. Its assertions are the same.
- The stories of `test_a_value_may_be_called_unstable_only_if_it_changed_beyond_mending` have a second task, which keeps the graph from being done. Two new ones have none.
- The simulator excuses `UNSTABLE` for an output that changes after all of a persisted or detached graph's outputs have been made. That is looser. In return, whatever such a graph
  announces must fit one run with all that is later announced or imported, and a planted bug removes the seal.

Two tests of detached jobs now cancel them at the end. They stayed on the shared cluster, and failed any later test that waits for it to be empty.

## Silent workers

`exchange_holder_silent` and `late_accusation` each gained a `PeersSilent` in their transcripts, since that is now
[sent while slots are busy too](moves-and-silences.md). Their scripts and expectations are the same.

## Damage to a file that is being written

Seed -5666 failed on e17aca7: a forged `SpillDamaged` changed a worker, for a value whose first spill was under way. The model called
it stale because its disk had no such file yet. But true news can [overtake the end of a spill](#a-damaged-spill-file-that-is-rewritten-at-once), and
is then the same message in the same state, on which the core must act. So the check asked for the impossible. Such news is now
stale only if the value has no file and none is being written.

## The newest Dask

Nothing had failed. `.ci/dask-versions` now runs the newest known Dask as well as the oldest, and `tests/rewrites` as well as the layers' tests.
`test_the_pinned_dask_is_a_known_one` imports `is_known` from its new module, and asserts the same.

## Newcomers in the large simulator

A modelled replacement now repeats its imports after its executor is killed, as a real one does. That makes
`test_a_repair_does_not_wait_for_a_newcomers_imports` harder, and its limit is unchanged.

## From c6d81b6 to f4055fc

The eight sections above and every other change in that range, judged by reading, by the tester of the range before.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| A stencil with bad links (09868ea, not recorded then) | No: [the policy changed](isolated-workers.md), and now keeps those slots on purpose | Stricter on time, 1.05 times the ideal for 1.25. **It dropped its limit of 1% relayed, which the new policy does not meet.** It now has one of 25% |
| A frozen scheduler is frozen between steps | Yes: a write that has passed its last check cannot be stopped | **It lost that moment; restored elsewhere.** The test of torn logs now adds steps to each log after its successor began, and none may be recovered |
| The full disk's stencil is two wide | Yes. Run: with a pause of 1 s, gated tasks held both slots and it hung | Yes |
| Sealed values: three tests, and the excuse for `UNSTABLE` | Yes: they required what gave a wrong answer | Yes, for the new rule. The excuse begins when every output has been made, a little before the announcement that seals them. Answers are judged more strictly |
| Isolated workers | Outdated | Yes, except that the excuse is for a worker that *may* be isolated, whether or not it is. That needs three failed tries. The graph must still end |
| Chaos's new options | No | Yes for a default run, which has no detached job and none of the new faults |
| Damage to a file that is being written | Yes: the core cannot tell that message from a true one | Yes |
| Inner values start their executor first | Yes: it timed the start | Stricter: a conditional assertion is now unconditional |
| The clock test and two others cancel their detached jobs; one thread for the fuzzer's reference; the smoke test's imports; Dask's count of tasks | Outdated | Yes. No answer or limit changed |
| Seeds that have caught a bug are tried first | No | Yes: each must still pass without the bug |
| Two transcripts gain `PeersSilent`; the newest Dask; newcomers' imports | No | The same, and stricter |

Seeds -1761 and -2754 failed on the same commit with "a changed value" that was not synced. Each came in a returning worker's inventory, for
a graph that the scheduler had already forgotten, and whose reports it rightly ignored. The witness now ignores them too.
Seeds -3606 and -1598 were faults of [the new rules](moves-and-silences.md), which were mended.

## Repeating a large object is refused

`test_a_large_object_is_not_repeated_without_end` required a warning, after which tasks got separate copies and so could give a wrong answer. It now requires
a `GraphError`, from a graph and from `map`. Its model holds a long list instead of a small array, since small objects may now be repeated freely.

## From f4055fc to b6402e9

Judged by reading, by the same tester.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The seeded cluster accepts `UNSTABLE` (7e460f1) | Outdated: that is now the promised ending | Yes. Only for a detached graph's output that the witness saw change after all were made. The new rule does cost answers: 7 of 40 seeds with rotting disks met it |
| Its audit waits for a moment with no try of a port (22917a6) | Yes: such a connection is no leftover | Yes. The wait is bounded, so a try that never ends still fails it |
| The witness ignores an inventory's reports of forgotten graphs (82a2201) | Yes: the core must ignore them | Yes. Only graphs that have been removed |
| Repeating a large object is refused (3e043de) | Yes: it allowed a wrong answer | Stricter |
| Chaos lists packs with `glob.glob` (416d45e) | It could crash the nemesis | The same packs |

## Untimed roots, and the last tester's own changes

With 3f5faed, the transcript of `second_death_during_sweep` gained one `PeersGone`, to the worker that is about to die. Its script and expectations are the same.

A second tester judged that as strict: the death still comes at task 96 of 303, and the scenario fails if the sweep is not restarted. They also judged the first
tester's edits (0b872bc, b19dbe0, 3c92c12, 4b8b301) as strict or stricter, and accepted the seeded cluster's two changes, of which the wait for knocks gives leftovers up to 10 s more.
**The stencil with bad links is weaker than its first form:** 25% of fetches may be relayed, where it was 1%. That is [a target given up](isolated-workers.md) for speed.

## The hunts give no verdict on a timeout

[The drivers' hunt crashed in CI](landing.md#a-planted-bug-crashed-the-hunt). No planted bug or test that catches one was changed. An independent tester judged all three hunts
at least as strict: `--assert=plain` drops only the explanations. They found that a crash *after* a failure still counted as a catch, and that the test of a
spinning bug would have passed on the old code. Both are mended. Left: a timeout leaves the test's children to end by themselves, and CI does not run `hunt_models.py`.

## An empty array on the oldest Dask

`test_an_empty_array_whose_graph_lacks_a_chunk_is_left_to_dask` wanted the serial answer on every release. On Dask 2025.4 there is none: the same tester found its synchronous
and threaded schedulers still waiting after 20 s, with nothing that could wake them. There the test now requires our `GraphError`, and elsewhere it is as it was. They judged that no loosening.

## Losses of inner values

Seed 44911 failed with "a value changed more often than any was lost", though [one had been](inner-values.md#an-inner-value-can-be-lost-without-a-death):
it was passed on inside an executor, which then crashed. The bound on changes was the number of deaths, write-offs and lost suffixes of the log.
For each graph it now also has **one for each batch that lost an inner value of that graph which was still wanted**. That is so in two cases:

* The modelled executor passed the value on, its batch ended before the reader had, and the scheduler heard that reader fail or come back while it was still assigned.
* The scheduler heard that the value was dropped, and then took its reader from a silent worker.

A crash that loses no inner value counts for nothing, nor does a reader that a rollback cancelled, so a rollback cannot excuse the next. Two values lost together count once.
The same count bounds when a graph may end as `UNSTABLE`. `test_a_crash_excuses_one_change_and_only_if_it_lost_an_inner_value` tests the counting.

## Three more from the same soak

All three seeds fail on befa510 too. They and the change above are described as they were made (cab71bf), and [then judged](#the-verdict-on-those-four).

**Over the cap (seed 114378).** The scheduler ended one of the user's graphs on time, but another arrived within the same second. The check restarted its 12 rounds
when the number of graphs or the last of them changed, and so saw nothing happen. It now restarts them only when one of that user's graphs has ended.
That is stricter, since arrivals used to buy time: `test_only_ending_a_graph_buys_time_for_a_user_over_the_cap` fails both ways with the old check.
A first try counted only graphs ended for the cap. Seed -210793 showed that wrong: a graph that finished took its user under the cap, between two rounds.

**Ended for the cap (seed -212619).** A user was over the cap because of a closed graph that an importer still kept. Ending the importer freed it in the same step,
and the check added up only what was left. It now also counts the graphs that the ended one imports, if they were removed at the same moment.
The test is `test_a_closed_graph_counts_against_the_cap_only_while_an_importer_keeps_it`.

**Fair shares (seed 115476).** There were no workers when a user's first graph came, and 17 s passed before its first task. The scheduler then gave it the 2 s
that [a starved user is allowed](debts.md). The check excuses that after 10 s without a task, but measured only from a user's previous task. For the first, it now
measures from when the graph had all arrived. The allowance and the slack are unchanged: see `test_a_user_can_be_starved_before_their_first_task`.

## The verdict on those four

A tester who had not written them found the system right on all four seeds, and each old check wrong. But three of the new checks passed something
that the old ones refused, and the other kept an old gap. Each narrowing has a test that fails with the checks of cab71bf.

| Check | Verdict |
|---|---|
| Losses of inner values (44911) | Right, but **excused needless failures; narrowed** |
| Over the cap (114378) | Right, and stricter; **narrowed** further |
| Ended for the cap (-212619) | Right, but **counted a source that had itself been ended; narrowed** |
| Fair shares (115476) | Inherent, but **excused the rival too; narrowed** |

**Inner values.** The new count also justified `NOT_REPEATABLE`, and `UNSTABLE` for a value that was lent. A core that gave inner values to a graph with an
`at_most_once` task failed that graph after one crash: the old check objected, and the new one did not. Now such a loss counts for nothing in a graph that
[should have none](../docs/architecture.md#units), and never excuses a change to a lent value. See `test_an_inner_value_that_a_graph_should_not_have_excuses_no_failure`.

**Over the cap.** With the cap not enforced, a brief graph every 5 s put off both the old check and the new. Now an ending restarts the rounds only if it was for
the cap, or left its user within it. See `test_graphs_that_finish_buy_no_time_for_a_user_who_stays_over_the_cap`.

**Ended for the cap.** A core that ended both a source and its importer, where one would do, got past the new check and not the old. A source now counts only
if it did not fail. See `test_a_source_that_was_itself_ended_excuses_no_ending_of_its_importer`.

**Fair shares.** The user had waited 17 s and was given 1.2 s in all before the others' turn came, which is within the allowance. Promise 4 does not ask for an earlier task.
But the allowance was taken off any unfairness, including a lead of the rival's. A newcomer's now excuses only its own lead, and paying that back.
See `test_a_newcomers_wait_excuses_no_lead_of_its_rival`.

This check is still **less sensitive than the old one** to a starved newcomer's own lead, by the allowance and the tenth that follows it. It cannot allow those and be otherwise.
A core that gave such a user free slot time was caught on seed 1589 at 3 s before and 6 s now, and on seed 683 at 8 s before and 14 s now, trying 3, 6, 8, 10 and 14.
On seeds 59 and 115476 neither check caught it, which was not looked into. Only 4 of 508 contended runs had such a wait.

With the narrowed checks the four seeds pass, as do -210793 and about 1,170 runs with the themes of caps, imports, `at_most_once`, rollbacks and shares.
The five seeded bugs that were tried, for fair shares, priorities, the cap and pinning, are caught on the same seeds as before.

## Closing a detached job that has failed

No check failed first: the behaviour changed (f886312). It was [then judged](#the-verdict-on-close-and-on-the-four-narrowings).

Without a state folder, the simulator took any `Close` of an ended graph for stale, and required it to change nothing. Now that
[it frees a failed detached job](crowds.md#what-is-left), it is stale once the graph's spool is forgotten, which was already the rule with a state folder.
Only a failed detached job has a spool after its end, so nothing else is judged differently. Another user's `Close` must still change nothing.

`test_maps_that_read_each_other_while_workers_keep_dying` no longer accepts `GraphLost` from a reader, which is stricter.

## The verdict on Close, and on the four narrowings

Judged by a tester who wrote neither f886312 nor 9c81e25. No check was changed.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `Close` of a failed detached job | Outdated: it forbade what `cancel` promises | Yes. Only its own user's `Close` is newly allowed, while the failure is kept. That names no assignment, so promise 3 is judged as before |
| Maps that read each other | It allowed an error that names no task | Stricter |
| Losses of inner values (9c81e25) | It excused too much | Stricter. The graphs that lose the excuse are all ones to which the core gives no inner values |
| Over the cap (9c81e25) | Likewise | Stricter: only some of the same endings restart the rounds |
| Ended for the cap (9c81e25) | Likewise | Stricter: it counts only some of the same graphs |
| Fair shares (9c81e25) | Likewise | Stricter: the gain is never less, and the relief and slack are the same |

**The change to `Close` is safe.** The core was given every sequence of up to four events, from a failure, a `Close` by the submitter, another client of its user
or a stranger, and an `Attach` by either of the last two. Each had a failure, and ran in one step and in several, with and without a state folder: 3,096 in all.
A stranger freed nothing and learned nothing, every `Attach` by the user was answered, and the spool was forgotten at most once. The submitter was always told, unless it had itself closed.
By reading, a delivery that is under way outlives the spool's removal, and a restart cannot bring back a record whose files are gone.

One client's `cancel` does free a failure that another of the same user has yet to collect. That one gets `GraphLost`, or an error that gives the task's number if only the names were still to be pulled.
The simulator's clients send such a `Close` only when it crosses the failure, so this rests mainly on the two tests of f886312.

**False alarms.** None came in 25 runs of 680,000 transitions in all, which is a small sample. By reading, one is possible: a graph ends and leaves its user over the cap,
and a release then takes them under it only between two rounds. A dip with no ending could already do that.

**Older than f886312, and since mended in the client:** the core ignores `Close` of a *running* detached job from any client but the last to attach. If a second client has called
`Client.job`, the submitter's `cancel()` returned `True` and the job ran on. That was seen on a `LocalCluster`.

## Graphs from before a full disk

No check failed first: [the behaviour changed](restart.md#when-the-disk-fails) (499817b). Judged by a tester who wrote neither that nor the tests.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `test_a_full_disk_costs_durability_and_not_the_night[mended]` | Outdated: it required the loss of a graph that is now kept | Stricter. Any `ClusterError` would do, and now only the serial answer will, from recipes that are first read after the restart |
| A job that reads a source from before the full disk | Outdated: it required a refusal, since the source was not saved | **Not quite; tightened** |

**The source.** The old test held that no job is confirmed whose source would not survive. The new one keeps the refusal while the disk is full, and then confirms the job.
But nothing kept that job from ending before the restart, and the workers kept the source's value, so its saved recipes were never read. Now the job waits at a gate, and every worker dies with the scheduler.

A graph whose saved data is damaged must still fail, which `tests/faults/test_state_folder.py` checks as before.

## Things in transit, and copies that never arrive

Judged by a tester who wrote neither a0220c9 nor 3168c16.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `check_nothing_is_left`: sockets (a0220c9) | Yes. Idle workers knock for ever, so a hang-up can be on its way at any instant. That failed 8 of 3,000 repeats of one seed | Yes, but its wait was too short for a hang-up behind a delayed packet; **mended** |
| The same: orders | Yes. Knocks are ordered with a ping, which failed 1 of those repeats | **No; tightened.** Any number of `TryLink` orders could be owed, and never arrive |
| Simulator: a detached job's second copy (3168c16) | Yes. It lacked promise 5's exception, "unless ten tries at a copy fail" | No looser than that, by reading |

**In transit.** Whatever is owed at the instant of the check must now arrive within a round trip, and a half-closed socket must close within 10 ms of the hang-up's arrival.
A transfer server that never closes its end fails 15 of 20 seeds, under the old check, a0220c9's and this one alike. One lost `TryLink` fails 19 of 20, and failed none under either earlier check.
With nothing planted, the file's 180 tests pass, as do 1,500 repeats of `test_faults_within_the_lease_cost_nothing_but_time[3]`. That seed still does not run the same way each time.

**Ten tries.** The witness counts only a `Dropped` for a copy that was ordered, and neither confirmed nor released. A copy that is lost after it arrived excuses nothing, and the ten is the witness's own constant.
It counts by value and the core by task, so after a recomputation the witness is the stricter: the core would not try ten more times, and the simulator would say so.

## Snapshots that name an enum's member by `getattr`

e273d4d writes members by value, so only older snapshots have that form, and the loader no longer takes it.
`test_a_snapshot_loads_however_python_pickles_enums` lost the half that loaded such a snapshot. It still demands that one written on such a Python loads.
`test_a_snapshot_reaches_no_attribute` now demands that a member's name is refused too.

## The checks that changed from b0425c1 to 4353837

Judged by an independent tester, who wrote none of the changes: every line of the tests, scenarios, chaos and simulator that was modified or removed from b0425c1 to 4353837.
Files that are new since b0425c1 were not reviewed, and the mutants were not run. Verdicts are by reading, unless a run is mentioned.

**Looser than the change needed.** These are as they stood at 4353837. They were then tightened, which [was reviewed too](#the-tightening-and-what-came-after).

| Check | What it now lets through | To be as strict again |
|---|---|---|
| Simulator: "an executor is killed for nothing" | Any kill, if any slot's latest batch had a senior or `at_most_once` run. That run may be long over, or be the one that is killed | Count only such runs in *other* slots that are still in the ledger, and never excuse killing an `at_most_once` run |
| Simulator: `CROWDED` | It needs no measured memory once the worker has ever been given a senior or `at_most_once` run | Note at the kill whether one was running in another slot, and require that |
| Simulator: a stopped executor with no culprit | Any run of its batch may be blamed | Only the first, and for `OUT_OF_MEMORY` only if it is solitary, as in the core |
| Simulator: `Cancel` for a closed graph | It may stop what an importer awaits. Its ticket is not noted, so "is not known to have stopped" cannot fire | Always note the ticket. Unless a value changed, no cancelled task may be in `wanted_once_closed(again=False)` |
| Simulator: `NO_SPACE` when only full workers suit | Finished tasks count, and so does any worker's being full at any time. Early spells excuse every later graph | Only tasks that are still to be made or remade, and only spells since the graph was submitted |
| Simulator: `is_saving_memory` | Every idle slot, for as long as the core says that it holds a senior run. The memory of idle executors counts too | Excuse a held run for 10 s, or while busy executors and their inputs truly take over a quarter of the limit. Count only busy executors |
| Simulator: awaited imports and tentative graphs | The core's own flags excuse an idle slot, and only the final deadline bounds them | Use the simulator's `job.tentative`. Add a duty: `awaited` must change within a lease |
| `test_outputs_that_are_lost_before_they_are_fetched_are_recomputed` | Outputs that are remade before anyone asks. With both holders stopped, that also makes 12 runs | Require 6 runs before the job is attached. That passed, in both forms |
| `test_jobs_confirmed_between_spells_of_a_full_disk_all_survive` | `SchedulerUnavailable` at any time, even on a sound disk or at a restart | Allow it only for a call that overlaps a spell or its mending, and require that no refused job ran |
| `test_every_living_graph_is_saved_again_once_the_disk_works` | The disk is mended as soon as the gate opens, so the job need not end while it fails | Wait a second between the two, and require that the job is not yet reported done |
| A job that loses a source before it is confirmed | Any `ClusterError`, from either call | Pin what a run showed: `submit` returns, and `result` raises `GraphLost`, "the persisted data is gone" |
| `test_a_state_that_cannot_be_trusted_fails_its_graphs[log]` | The spare snapshot is damaged too, so a damaged log is no longer tried alone | Damage the spare only with the snapshot. That passed |
| The bytes of a merge | V4 had to cost the bound of 32 MB. But the new one is relative to the shuffles, so both can grow without limit | Also require under 1.01 times 40 MB at 5 partitions, and 52 MB at 33. Measured: 40,000,900 and 51,808,164 bytes |

**Following a behaviour that was asked for.**

| Check | Why |
|---|---|
| Simulator: a user over the cap, and the three tests of that check | Confirmed data is not ended for a cap (J4). To end it is now a violation |
| Simulator: releasing a value that is on disk, and reading it from there | Done means on disk |
| Simulator: what a closed graph needs, and its `at_most_once` tasks that never ran | Cancelled means that it starts nothing more. To start more is now a violation |
| Simulator: a drain waits for a second copy; its scenario's transcript | K12. The scenario's steps are the same |
| Simulator: a parked task may await a copy | K12 |
| Simulator: workers too small for a copy | N18 |
| Simulator: tries start afresh after a success | N14 |
| Simulator: the cap on side effects counts all users | H9. It matches the documented rule |
| Worker's audit: held runs, and runs that wait for a running senior one | N3. Only a senior run may be held, and only while a slot is busy |
| `test_a_file_that_changes_once_its_reader_is_done_does_not_change_the_answer` | Only with no state can a detached result still be lost. The assertions are the same |
| `test_a_grant_that_could_not_be_written_is_not_given_again` | It required the loss of a confirmed job (K1). The detached case has a new test |
| A damaged snapshot, in the tests and in chaos | There is a spare (K3), so both are damaged |
| A skeleton from before the client | The rename was the bug (T21). Old data is now checked too |
| `compute` of a list, in three tests | K7 |
| The message for a literal that is too large | N4. It is still a `TaskError` |

**As strict, or stricter.**

| Check | Why |
|---|---|
| Simulator: failures of announced or saved jobs, `SOURCE_LOST`, and blame for memory | Fewer are justified |
| Simulator: announcements, hand-overs, flags, write-offs and tentative graphs | New conditions |
| Simulator: workloads and faults | Shelves and tentative graphs are added with no new random draw |
| Maps that read each other | The form with no copies must still lose a value |
| The fuzzer | Templates and a path are added, so a seed gives other programs, as intended. `np.ma.masked` is compared by identity |
| Mutants | Each plants the same bug in the new code |
| Dask's suites leave out `network` tests | Of those in the suites, one was always skipped, and the other was skipped until `s3fs` was installed |
| `make test-slow` and CI | It leaves out only the new `tests/bugs`, which CI runs as a stage of its own |
| Chaos: frozen workers are killed in a thread | No check or limit changed |
| Seeded cluster | Every module's `random` is seeded, and the dialer's as before |
| Stand-ins, signatures, imports and a renamed key | No assertion changed |

## The tightening, and what came after

Judged by an independent tester, who wrote none of it: every check that was modified from 4353837 to 133b7ef. Verdicts are by reading.

| Check | Verdict |
|---|---|
| Simulator: "an executor is killed for nothing", `CROWDED`, a stopped executor with no culprit, `Cancel` for a closed graph, `is_saving_memory`, tentative graphs | Tightened as was asked |
| Worker's audit: runs may wait for an `at_most_once` run as for a senior one | Right. It has no second chance, and the excuse lasts only while it is in its slot's batch |
| Simulator: a graph may fail when its `at_most_once` run is crowded out | Inherent among such runs, but **too wide; narrowed**. It also excused one whose neighbours could have made way, and now requires another such run beside it at the kill |
| Simulator: `NO_SPACE` | Spells now count only since the graph came. Finished tasks still counted; **narrowed**, so that they do only after a loss or a change |
| Simulator: awaited second copies | Only the final deadline bounded them; **tightened**. The audit now requires that a wait ends within a lease of its last copy |
| The longer soak, with one scripted run added | Needed for three paths, but **too wide; narrowed**. That run stood in for seven other paths too. Now random runs must reach all but the three, and the scripted run must reach those |
| Lost outputs, a lost source, a damaged log, the bytes of a merge, a job that ends while the disk fails | Tightened as was asked |
| Jobs confirmed between spells of a full disk | Tightened as was asked |
| `set_index` on a frame that was persisted twice | Stricter: it is no longer expected to fail |

## The checks that changed with the next fixes

Judged by the same tester, by reading, from 133b7ef to 612ca93.

| Check | Verdict |
|---|---|
| The rolling upgrade, and the simulator's values from other libraries | Right. The old test required K10. Repeats are still counted exactly, and an old value may be neither input nor result |
| A stalled spill disk, in three tests | Right. Two required N33, and each still fixes when a spill fails |
| Simulator: values on their way to storage count as kept | Right |
| Simulator: a capped user's slots on a worker | Right, and the worker is held to them. Nothing required a cap for an allotment, which excuses idle slots; **tightened** |
| Simulator: a write on trial may be preempted | Too wide, and against the promise that no write is killed for fairness. **Undone**, with the change that needed it |
| Simulator: holds on a retired graph's outputs | Only the core's own record justified a hold; **tightened**. None may last once its graph's results are safe |
| The profiler's confinement, and hung checkpoint storage | Their marks are off, and they check more. Judged by their descriptions only |
| A worker that is given up while it stages rows | Waits for the freeze, and not for a second. Judged likewise |

## The checks that changed with the second batch of fixes

Judged, by reading, by an independent tester who wrote none of them: every existing check that changed from 133b7ef to 3e8951e.

| Check | Verdict |
|---|---|
| The faulty night: its faults stopped after 24 | **Weaker; undone.** It eased the workload in slow runs |
| H12's script ran only with `LONG_BUGS` | **Weaker; undone.** It now runs by itself, and must pass. The tester has not seen that |
| Simulator: the slot cap counts `Assign.slots` | **It exempted `at_most_once` runs; tightened.** They are judged as they ask to start. The tester has not seen that |
| Spells of a full disk: a refusal during a restart | Kept. The old check contradicted promise 5 |
| The slot cap's mutants and audit, graphs that begin again, holds, three spill stalls | Outdated, and as strict |
| A lost source, the slow inputs of the dashboard, and waits for a set-up | As strict, or stricter |

## The checks that a longer soak changed

Judged by an independent tester, who ran the old checks and the new on the seeds that are in `tests/sim/test_old_seeds.py`.

| Check | Verdict |
|---|---|
| Simulator: an idle worker that a task has outgrown is not blamed | The old check was wrong. The new one was **too wide; narrowed** as the tester asked, to while a larger worker exists |
| Simulator: an importer that this step removes waits for nothing | Right, and as strict |
| Simulator: a pruned graph will free no room | Right, and as strict |
| Simulator: `at_most_once` runs are judged against the slot cap as they ask to start | Right, and stricter. It caught two seeded bugs, but few seeds reach it |
| H12's script runs by itself | Right as CI runs it. But it needs a dozen cores for its 200 workers, where it asked for two, so smaller machines skip it. With `ARGS` it never ran, which is mended |

## The checks that changed with the third batch of fixes

Judged by another independent tester.

| Check | Verdict |
|---|---|
| Slurm: a job whose results are on disk keeps no worker, and two globs follow the output's folder | Right, and as strict |
| The harnesses of `restore_deletes_newer_analysts_jobs.py`, `test_lasting_writes.py` and `test_scripts.py` | Right, and as strict |
| The marks of K8 and K11, the mutant `paused-for-ever`, and `test_state_mirror.py` | Likewise |
| `test_no_interrupt_keeps_a_later_write_waiting` and `test_no_other_thread_works_on_expressions` | Likewise |
| Simulator: the time bound allows for the slot that writes must leave | Right, since that slot is promised to others. But it is weaker in that one case, and no tally shows how often it applies |

## The checks that five more seeds changed

Judged by an independent tester, who ran the old checks on the new core.

| Check | Verdict |
|---|---|
| Simulator: complaints about a fragile graph's values are not counted while a link is really late | The old check was wrong, since a last copy must outlast a late link. The new one is slightly wider than the core's rule, but only while the fault lasts |
| Simulator: a task begins to wait only once some worker suits its graph | The old check was wrong, and the new one hides nothing |
| Simulator: a job that was called done with no client needs no second copy when one comes | The old check was wrong. The new one was **weaker; tightened** as the tester asked, to judge the copies when the job is called done |
| `test_a_higher_priority_goes_first_among_futures` imports its module on both workers first | The assertion is unchanged, and the wait is stronger |
| The drivers' stand-in for a slot is never `stalled` | No check changes. Those tests do not cover that path |

## The last checks to change

Judged by two independent testers, who read them and did not run them.

| Check | Verdict |
|---|---|
| `test_an_analyst_can_fetch_only_their_own_values` waits for the value | The old one could ask too early. The counts are unchanged |
| The unconfined lab of `test_cli_confinement.py` waits for its gaps | Likewise. The confined lab's check for no gaps can still pass too early, as it could before |
| Clients whose cluster file has gone are closed between tests | No assertion is weaker. It hides a leak between tests, whose source was not found |
| Simulator: two copies are judged in the step that calls a job done | As strict as the old check, which the first form was not |
| A pack with one missing value used to have to fail, in `test_packs.py` and the simulator's storage | That was J58. The new checks are as strict: a missing value never counts as saved |

## Checks that changed with the last fixes

Judged by an independent tester, who read them and did not run them.

| Check | Verdict |
|---|---|
| Two tests of V44 no longer look at `__subclasses__()` | **Weaker**, since that part of the fix was undone. The check survives as an expected failure, except for grandchildren |
| `test_state_mirror.py`: an earlier release's revocation, and an old state that is put back | As strict, and stricter. A list that is rewritten without the lock is no longer tested |
| `test_an_analyst_who_is_added_again_to_a_lost_list_keeps_their_jobs` | Stricter |
| `test_a_drain_writes_a_pack_again_only_if_it_has_gone` | The old one demanded the rewriting that lost data. As strict |

A further tester read these, and ran them on crowded cores.

| Check | Verdict |
|---|---|
| `test_a_loop_of_calls_shares_graphs` runs its loop in a fresh process | The old one depended on how many test modules had been imported. As strict, with the same loop and limit |
| `test_jobs_confirmed_between_spells_of_a_full_disk_all_survive` has a fourth client if the other three all wait | The old one could demand a refusal that nobody was there to get. As strict, also when that case is forced |
| `test_tasks_follow_a_cache_clear_in_a_module` no longer demands stale values | The old one was wrong. As strict about the bug, but **looser** about caches that were not cleared |
| V4's `assigned` makes seven assignments in turn | The old one had stopped showing the open bug. Stricter |
| K14's mark has gone | Stricter |

One more tester read the rest, and ran them once.

| Check | Verdict |
|---|---|
| Two tests of the list of users also demand its file | At least as strict |
| `test_every_living_graph_is_saved_again_once_the_disk_works` waits for a restart's first snapshot | The old one raced it. As strict |
| `spare_list_is_ignored.py` has the default lease and longer waits | It judges who is admitted, and still fails without the fix |
| J76's `--standby` must pass | Stricter |
| Checks for an empty checkpoint folder pass over `in-use` | Needed, and as strict |
| `test_scancel_in_the_middle_of_a_graph` kills the busiest job, and a twin without checkpoints must lose values | The old one could kill workers that held nothing. The first alone is looser, and the two are as strict |

## With the rules for copies that differ

Checked by an independent tester: see [the verdicts](#verdicts-on-the-rules-for-wrong-answers). [The rules](copies-that-differ.md) allow a clear error in place of the serial answer.

| Old check | New check | Why |
|---|---|---|
| V53's `--interned`, V44's `--subclasses` and V58's script took any error for a failure | Each accepts the serial answer, or exactly its own error | They are refused |
| `test_a_compiled_function_keeps_the_globals_that_it_was_compiled_with`, expected to fail | `tests/values/test_compiled.py` | It is refused |
| `test_so_may_each_call_of_a_map` and `test_so_do_the_later_readers_of_a_scattered_one` demanded the same numbers from several maps of one generator | `test_so_may_each_call_of_a_map_once`, and the second with a generator for each way. Both also demand that a repeat is refused | A serial run gives new numbers, so they demanded K8 |
| `test_an_object_in_two_results_is_one_to_their_reader[list]` and `test_a_function_sees_a_global_that_came_back_with_it`, expected to fail | `test_only_a_sentinel_in_two_results_is_one_to_their_reader` and `test_a_function_follows_the_copy_of_a_global_that_came_back_with_it` | **Limits, not fixed.** They check what the guarantees say |
| `test_state_that_is_not_watched_is_not_repeated[a counter]`, expected to fail | None | **A limit, not fixed** |

These were changed with the rules for unfinished files. Checked by an independent tester: see [the verdicts](#verdicts-on-the-rules-for-wrong-answers).

| Old check | New check | Why |
|---|---|---|
| `test_a_task_that_works_out_its_path_reads_what_an_earlier_graph_writes` (expected to fail) | `test_a_task_that_works_out_its_path_is_refused` | K6 ends in an error that names the path. The new one demands exactly that, for eleven readers, and the new value afterwards |
| `update_in_place_is_still_applied_twice.py` timed its kill by indexing the array | It looks through Zarr's asynchronous array | Indexing now waits for the write (K6), so the kill came too late. The workload and the verdict are the same |
| `test_a_file_that_was_opened_too_early_is_not_taken_for_the_new_one` | `test_a_file_that_is_opened_during_its_write_is_the_new_one` | The opening now waits, so it gives the serial answer and not a refusal |
| `test_the_previous_file_stays_at_its_path_until_a_lazy_save_is_computed` (expected to fail) | `test_another_program_fills_a_lazy_saves_skeleton_and_not_the_previous_file` | K4 is [a limit](bug-k4-files-written-in-place.md). The old one demanded what no serial run does |
| `test_another_program_reads_no_half_written_file` (expected to fail) | `test_a_dead_machine_leaves_a_copy_of_what_it_was_writing_in_place` | The same. The new one is **weaker**: it demands an intact copy and a client's refusal |

## Confinement by what is allowed

Checked by an independent tester: see [the verdicts](#verdicts-on-the-rules-for-wrong-answers).

| Old test | New test | Why |
|---|---|---|
| `test_no_library_can_be_planted_above_python` demanded that a placeholder comes back | The same name: nothing may appear above Python, those folders cannot be moved, and there is no gap | Placeholders are forbidden |
| `test_a_running_task_cannot_take_a_name_that_is_tidied_away` built a policy around a placeholder | The same name, with the worker's real policy, with and without mounts | The same |
| `test_a_folder_that_does_not_exist_yet_cannot_be_planted` had a task make `~/results` | That folder exists beforehand | The home folder takes no new entries |
| `test_preloading_reads_no_hidden_file_for_a_task` had a task plant the link | The task is refused, and the test plants it | `DASK_CONFIG` is read-only |
| `test_without_namespaces_status_names_an_issued_file_that_is_open` | First removes the workers' note, so that a plain file is issued | Otherwise the file is no longer open |
| `test_the_profiler_is_confined[False]` (expected to fail) | Demands a refusal | py-spy cannot be confined there |
| `test_a_hidden_file_cannot_be_read_beneath_an_overlay` skipped if nothing could be read | Must read a plain file; the layer is inside, and outside, the data | It would have skipped once mended |
| `test_a_running_task_has_no_moment_in_which_to_read_a_new_file` signalled with files | Signals with a folder, and returns what it read | A task that begins a file now waits for its worker, which the test has stopped |
| `task_still_runs_unconfined_python.py --tidied` removed the worker's placeholder | Makes one itself first | Workers make none |

## Silent writers

Checked by an independent tester: see [the verdicts](#verdicts-on-the-rules-for-wrong-answers). See [the rule](silent-writers.md).

| Old test | New test | Why |
|---|---|---|
| `test_a_late_write_does_not_replace_a_newer_graphs[bucket]`, `test_a_late_append_without_locks_does_not_reach_a_newer_graphs_file` and `test_a_paused_call_changes_nothing_that_the_next_has_written[bucket]` (expected to fail) | The same names. The newer write must raise `TargetInDoubt` and change nothing, and then succeed and last once the old writer has woken | Nothing can stop the late request there, so the newer write is refused |
| `test_a_late_append_does_not_reach_a_newer_graphs_file` killed the frozen executor, and wrote again | Kills its worker, as the error says to | A lock that has gone no longer proves that its holder has, since NFS takes locks from a silent machine. The data that it demands is the same |
## Missing never means empty

Checked by an independent tester: see [the verdicts](#verdicts-on-the-rules-for-wrong-answers).

| Old check | New check | Why |
|---|---|---|
| `test_a_start_needs_the_mirror_only_if_that_may_have_stood_in` | `test_a_start_needs_the_mirror_until_it_is_given_up`. "failed once" is gone, with the note that it tested | Three cases demanded a start without the mirror, which is J44 |
| `test_results_that_only_the_mirror_has_room_for_are_kept[mirror away]` started, and waited | Demands the refusal, and then the results | The same |
| Its `[room]`, `test_graphs_outlast_a_restart_after_the_disk_has_filled[moved back]`, `test_a_detached_job_keeps_two_copies_beside_a_graph_that_is_too_large`, `test_an_old_mirror_does_not_pass_for_current`, `test_a_mirror_that_comes_back_keeps_the_sound_copy_of_damaged_results`, `results_stay_in_the_mirror_alone.py`, `mirror_mounted_late_after_it_was_left_out.py` | Each runs `give-up` before it starts without its mirror. No assertion is removed | The same |
| `former_state_is_given_up_and_open.py` and `state_disk_mounted_anew_is_refused_for_good.py` looked for advice to delete the notes | They run the command that is advised. The second also demands that it works | The notes are gone |
| `test_an_analyst_who_is_added_again_to_a_lost_list_keeps_their_jobs[False-True]`, expected to fail | Demands the refusal, puts the list back, and demands the job | J41 ends in an error |
| `test_a_confirmed_job_outlasts_its_state_folder`, expected to fail | The same `_if_there_is_storage`, and `test_an_only_copy_that_is_not_there_is_waited_for_until_given_up` | With no second place it is **a limit, not fixed** |
| `test_a_graph_that_is_too_large_outlasts_a_restart_beside_a_detached_job`, expected to fail | Waits until `status` says that it is saved, restarts twice, and checks the answers | **Weaker** by that wait |
| `contents` in `test_checkpoint_dir.py`, the chaos run's leftovers, `purged_folder_fails_every_drain.py` | Pass over the `state-` folder | It is the default mirror, and no graph's |
| `test_a_scheduler_that_has_lost_its_state_leaves_no_packs` | Loses that mirror too, and gives it up | Otherwise the state catches up |
| `test_storage_is_looked_at_before_it_counts_as_away` | The same, through `RollCall` | `home.py` is gone |
| `former_state_is_open_to_tasks.py` let a task see `lock` | And `in-use` | The identity file has a drawn name and two numbers, and nothing of any job |
| `test_a_restart_uncovers_neither_checkpoints_nor_the_administrators_file[True]` removed the folder with `rmdir` | With `rmtree` | It is no longer left empty, which was J68 |
## Unknown code is presumed to have side effects

| Old check | New check | Why |
|---|---|---|
| Three tests in `tests/faults/test_sharing.py` had a user's own function killed for another user | The same three, with `side_effects=False`. `test_tasks_that_may_have_effects_keep_their_slots_and_others_are_lent_more` demands the same 30 s for the newcomer, and no repeat | Such a kill left half-written files |
| `test_a_graph_survives_a_rolling_upgrade_and_never_runs_on_both_kinds` began tasks again that write a diary | The same, with `side_effects=False`. Two more demand that an undeclared graph ends on its last old worker with no repeat, or fails if that is killed | N47 |
| `test_a_graph_that_moves_to_other_libraries_begins_again_unless_it_has_had_effects` let a graph with effects go on with other libraries | `test_a_graph_begins_again_with_other_libraries_or_else_its_last_worker_waits` demands the same answers and starts, and its twin a clear failure | K10 |
| The simulator called any slot without a batch idle | Extra slots do not count, and each that is busy stands for one of the worker's own. It now also refuses a kill of unknown code, a slot that was not lent, and a graph that changes libraries | Extra slots are new |

## The architecture page has no list of every module

`test_the_map_is_complete` demanded that list. It now demands every package, and a second test that every module says what it is for.

## Divisions and caches

Checked by an independent tester: see [the verdicts](#verdicts-on-the-rules-for-wrong-answers).

| Old check | New check | Why |
|---|---|---|
| `test_set_index_chooses_the_serial_divisions`, nine forms expected to fail | `..._or_seeded_draws_raise`: those and three more must raise, and the rest must match and not raise | V4 ends in an error. Their divisions still differ, which is **a limit** |
| `test_a_cache_on_a_workers_own_disk_hears_of_another_programs_write`, expected to fail | `test_an_old_copy_on_a_workers_own_disk_is_refused_until_cleared`, for a later client | T56 ends in an error. The old one demanded new contents from one process's own copy, which no serial run gives |
| `test_a_task_reads_the_copy_that_its_clients_temporary_cache_has`, expected to fail | `test_no_two_processes_read_two_versions_through_a_temporary_cache` | It demands exactly that error, and the new contents after `clear_cache` |

## Verdicts on the rules for wrong answers

An independent tester read the old checks beside the new, from "With the rules for copies that differ" to here. No faults were planted. Each change follows a change of behaviour that had been ordered.

| Checks | Verdict |
|---|---|
| V44's and V58's scripts, the compiled function, and the maps of generators | As strict. Each accepts only its own error |
| V53's script | Accepted its error in every mode; **tightened** to `--interned` |
| An object in two results, and a global that comes back | They pin the limit exactly. The counter has no test, as nothing is promised |
| K6's two, T9's script, and the lazy save's skeleton | As strict about the new behaviour |
| A dead machine's write in place | Weaker, of necessity. It demands every byte of the previous file |
| Confinement, silent writers, and unknown code | As strict, or stricter |
| Missing never means empty | As strict, but for the graph that is too large, whose wait hides a loud failure that is ours and is stated in the guarantees |
| The map, divisions and caches | As strict about the new behaviour |
| Not listed by their authors: the simulator excuses an import that is withheld, values that a harmless graph gives up on a full cluster, a guest that is stopped for memory, and a failure for other libraries | Each follows a new rule. The first trusts the core's own flag, but only until its source is reported |

| Limit | Is it every parallel system's? |
|---|---|
| State that tasks change, a module's state, a call that is computed again, one object in two results | Yes: each has a right twin |
| K4's skeleton and writes in place | Yes. A serial run leaves the same, and no copy |
| A request that the network holds, another cluster, a destroyed only copy, a rollback with no witness | Yes |
| A read in the client after `submit` (K6) | Yes for `open` and other programs. `netCDF4` could be made to wait, so that part is ours, though `submit` never promised to have written |
| A program sees a fence (T44) | **No.** The fence is ours |
| Where a sort's partitions end (V4) | Only for a system that persists under other names. Those after an exchange of over 10,000 pieces are **ours** |
| The bounds on remembered fetches (T56) | **No**, they are ours |
| A private attribute of a large global | **No.** Mostly closed, and the rest is V65 |
| Two frozen writers on S3 | **No.** Now refused |

## A client that is cut off is waited for

`test_a_client_that_waits_for_a_restart_learns_that_it_was_the_one_cut_off` demanded that the scheduler give it up after a lease. It now sets
`--client-wait` to that lease, and asserts the same. `tests/faults/test_absent_clients.py` covers the default.

## Sealed transfers

| Old check | New check | Why |
|---|---|---|
| `test_idle_connections_are_kept_only_while_their_buffers_fit` and `test_a_closed_connections_buffers_do_not_wait_for_the_collector` | `test_idle_connections_keep_no_tls_buffers_even_without_the_collector` | A transfer's connection leaves TLS after its handshake. It must now keep no TLS buffers even while it is open, so none is closed for their sake |
| `test_splits_go_to_disk_long_before_memory_is_short_and_work_goes_on_if_they_cannot` | `test_splits_go_to_disk_only_as_memory_fills_and_...`: nothing is written at a tenth of the limit, and the old demands hold at 42% | Splits now stay in memory while there is room |

## Credentials that are handed over

| Old | New | Why |
|---|---|---|
| `restore_deletes_newer_analysts_jobs.py` let Bob use the file that `user add` wrote, in place | He uses a copy of it. Everything that is asserted is the same | To close K16, that file is now a link into the private folder, which the script then rolls back. The command says to hand it over with `cp` |

These changed with [the queue](test-queue.md), and are judged at the end of this page.

| Old check | New check | Why |
|---|---|---|
| `standby_never_replaces_a_hung_scheduler`, `fire_and_forget_silently_drops_jobs`, `lost_list_is_written_only_once`, `cap_keeps_a_loops_checkpoint` and `stored_step_keeps_its_user_over_the_cap` slept | They wait for the condition, at most as long, and judge as before | Time |
| H12's script ran by itself | It has twelve cores of its own, the number that it requires | Others can run beside it |
| Six harnesses polled every 0.02 to 0.1 s, and gave a command 60 s, 120 s or for ever | `until` polls every 0.02 s. A command has 120 s, or 60 s in `isolation/` | They were merged |
| `test_a_snapshot_changes_nothing_that_it_did_not_make` pickled an enum's member as Python does | It names the member by its value | On 3.11.2 the pickle was refused for another reason |

## Streaming by bytes

`test_an_overlaps_tasks_are_dasks` demanded Dask's own task for each corner, which is now cut from a thin face. `test_an_overlaps_chunks_are_dasks`
demands Dask's chunks instead (values, class, dtype and strides), for the same depths, three kinds of block and three thresholds.
The fuzzer's `small-exchanges` path now pools a rechunk of four or more parts, so that it covers pools too.

## The machine is the worker

`tidegraph worker` with no size now takes its machine. The tests' `Shell.start`, the scripts of `tests/bugs` and one test of protected paths
give such a worker `TIDEGRAPH_SLOTS=1`, which is what they had, and assert the same. The pods' test expects the manifest's 8 slots, not 2.
`tests/cli/test_cli_machine.py` covers the new default.

## Verdicts from absent clients to the machine

An independent tester read the old checks beside the new. No faults were planted.

| Checks | Verdict |
|---|---|
| The client that was cut off | As strict, under the setting that gives the old limit |
| Sealed transfers | Stricter: the buffers must go while the connections stay open |
| Credentials that are handed over | As strict. An analyst who uses the link in place does lose it with a rolled-back folder, loudly |
| The five scripts that slept | As strict, with the same limits and verdicts. A relapse within the old sleep would now be missed, but none was looked for |
| H12's cores, the merged harnesses and the enum's member | Not compared line by line. As described, no assertion changes |
| Workers with `TIDEGRAPH_SLOTS=1`, and the pods' 8 slots | As strict. So the older scripts do not run on the new default shape |

That tester's own changes, which nobody else has judged: V65's test of a private attribute now must pass for a number, and is expected to fail only from `None`. N39's test of `SVC` must pass.
## Units

The design of units demands that a unit is reported and remade as one, and that units work with retries.

| Old | New | Why |
|---|---|---|
| `test_only_a_large_value_that_fits_is_passed_on` | A small one is passed on too. The limit of room is asserted as before | No inner value leaves its executor |
| `test_a_slow_run_in_between_costs_no_value…` kept the reader in the batch | `test_a_unit_that_proves_slow_is_divided_and_loses_no_value`: the reader is freed too, and every value is stored and right | A slow unit must be divisible |
| `test_a_crash_is_blamed_on_the_reader` had the maker reported as finished | It is reported as undone. The blame is the same | Reported as one |
| Scenarios `crash_loses_inner_value`, `inner_value_of_a_reader_that_crashes` | `crash_undoes_unit` and the same second name. They now forbid running the ancestors again | Remade as one |
| `test_an_inner_value_that_a_graph_should_not_have_excuses_no_failure` seeded inner values in a fragile graph | `test_a_unit_that_is_reported_in_part_excuses_no_failure`: the same graph and crash. It must now be answered, and the judge must still object if a unit is reported in part | Fragile graphs have units |
| `test_a_crash_excuses_one_change_and_only_if_it_lost_an_inner_value` | `test_a_crash_excuses_no_change_even_in_a_unit`. The judge's allowance for lost inner values is gone | Remade as one |
| Three scenarios used `retries=1` to have every value stored | They add a timeout, which has that effect now. Their transcripts are unchanged | Units work with retries |

## Unknown code, again

| Old | New | Why |
|---|---|---|
| `test_shares_and_caps_hold_while_workers_fail` demanded that the hog's own function be preempted | The same with `side_effects=False`, and a second case that forbids preemption and keeps every other limit | Unknown code is never killed on a healthy worker |
| The scripts of C5 and of H38's light user need their own functions to be preempted | They pass `side_effects=False`. What they assert is the same | The same |
| The longer soak must reach every counter | Two new counters, of waiting for room and making way, are reached only by `test_room.py` | The soak's generator does not yet draw clusters that are too small. That is a gap |

## Scenes that no longer set themselves

| Test | Change | Why |
|---|---|---|
| T9's `update_in_place_is_still_applied_twice.py` | It watches the chunks' files, to time its kill | The asynchronous read that it used now waits for the write, so the kill came after it |
| H35's `emptied_storage_without_the_clusters_folder.py` | It removes the folder until it is gone | The scheduler now keeps a mirror there, and could add a file during the removal |
| `test_a_running_task_has_no_moment_in_which_to_read_a_new_file` | The task's first sign is a folder | Closing a file waits for the worker, which the test could freeze first |
| `test_faults_within_the_lease_do_not_add_up` | It sets `client_wait` to nothing | With an hour's wait, it no longer caught the seeded bug that it is there for |

## V65, V66, T88 and T89

| Old check | New check | Why |
|---|---|---|
| Four expected failures of V65, V66 and T89 | They must pass, unchanged | They are closed |
| T88's test was expected to fail | It must pass, by the error. A twin whose program does the counting is expected to fail | Only that part is closed |
| The `large exchange` form of `test_set_index_chooses_the_serial_divisions_or_seeded_draws_raise` demanded the error | It demands the serial divisions, as do two new forms | The name is now worked out |
| `test_a_reader_is_told_if_it_may_have_missed_something`: a log forgets after 10,000 writes, and says so | It forgets nothing, and says so when it is full or is another log | T89 |

## Several cores for a task

| Old | New | Why |
|---|---|---|
| The chaos checker counted every slot without a batch as idle | It leaves out the time for which a worker runs a task of several cores, and the 5 s before | Such a task takes slots. Runs without one are judged as before |
| The scheduler's audit counted a run as one slot | It counts the run's cores, from the graph's own columns | The same |
| A chaos worker's slots followed only from its number | It has at least two if no sound worker has. Those with a GPU also have the resource `site` | Some worker must be able to run the new workloads |
| A chaos run ended by cancelling killed clients' detached jobs | It closes them too, as `Job.cancel` does | A cancelled job keeps its spool for a collector, which was counted as a leak |
| The chaos GPU was a lock on a file that was opened for writing | It is a lock on a folder | A run on another worker raised `UnfinishedFile` for the first one's lock |

## The short manual

| Old | New | Why |
|---|---|---|
| Every open bug is among the README's known issues | It is in `docs/known-issues.md`, and so is each that the README names | The list has its own page |
| The architecture page's map names every package, at any depth | Its layers name every top-level package, and every package at any depth has a docstring | The page no longer lists modules |
| The README's headline has the range of its generated table | Each of its times is a run in the night's table | The table stands once, in `docs/performance.md`, and is typed |
| The charts are current | None | The manual has no charts |
| The manual names no commit but 6ea1162 and 577b56e | None but e273d4d | That is the baseline now |

## Layers built as tables

`test_layers_are_dasks_own` (`tests/client/test_building.py`) watched two functions to see whether a layer was built the quick way.
It now looks at the layer's type. It compares every layer of the array with Dask's, and not only the last, over eleven more programs.
## Sick machines, and restarts with a worker missing

| Old check | New check | Why |
|---|---|---|
| The simulator refused any assignment before every worker had returned | It refuses assignments and announcements of earlier graphs that may have effects, and any assignment to a worker that has not returned. Releases and cancellations for such a worker are judged as if sent | Work without effects is to resume |
| The seeded bug `work-before-all-return` removed that wait, and a model caught it too | It removes the wait of graphs with effects, and only the simulator hunts it | The old patch is no longer a bug for the models' graphs |
| Only a worker that had failed tries of its links might be isolated, and only a silent one be named in `PeersSilent` | So may one that has fallen silent twice, or is at either end of a trickle | Those are now done without |
| The long soak reaches every counter but five | And but three more, which other tests assert | Its workers neither measure flows nor lack mounts |

## Verdicts from units to sick machines

An independent tester read the old checks beside the new, in the history. No faults were planted.

| Checks | Verdict |
|---|---|
| Units: the three tests of inner values, the two scenarios, and the unit reported in part | As strict about the behaviour that was ordered. The scenarios are stricter |
| Units: a crash excuses no change | Stricter for crashes. But the judge had come to let a superseded unit excuse a change in *any* graph, which was not listed. **Tightened**: only in its own, unless that is persisted or imports |
| Units: three scenarios with a timeout | As strict. Only their options differ |
| The hog's preemption, C5 and H38 | As strict under the option. H38's light user is not tried beside code that has side effects |
| The soak's two counters | Weaker, and nothing asserted one of them. **Tightened**: `test_room.py` now demands both. The soak still draws no such cluster |
| T9, H35, the moment to read a new file | As strict. Only the staging differs |
| Faults within the lease | Stricter, since the client has less time |
| V65, V66, T88 and T89 | As strict or stricter. T88 passes by an error, which its old form allowed too |
| Idle slots beside a task of several cores | Weaker: one such task excused every slot of its worker. **Tightened** to as many as it takes |
| The audit's count of cores, and the chaos workers' slots | As strict |
| Closing cancelled jobs in chaos | As strict for leaks. Chaos no longer sees what a bare cancellation keeps until it expires |
| The chaos GPU's lock | As strict about GPUs. But the old form was right code, and its refusal is a bug: N87, which now has an expected failure |
| Known issues, and the commits that the manual names | Stricter |
| The map of packages, and the charts | What they checked is gone. What is left is checked as strictly |
| The headline | Weaker: it could quote a row's best run alone. **Tightened**: it must give the slowest too |
| Layers built as tables | Stricter. The new reductions' functions are compared only by their layers' names |
| Assignments before every worker has returned | As strict for graphs with effects, and it now covers their announcements |
| The seeded bug `work-before-all-return` | The new patch fits the new rule. It is hunted less widely, since no model has a graph with effects |
| Who may be isolated, or named as silent | As strict for pauses, whose excuse expires. That for a trickle never does, but no worker of the soak reports one, and `test_sick_machines.py` demands the recovery |
| The soak's three further counters | Each is asserted by the test that is named. The soak does not try them under random faults |

Two changes had not been listed:

| Change | Verdict |
|---|---|
| `test_what_is_kept_is_insured_against_a_death` came to allow three repeated loads, where it had allowed none | The policy does leave a sliver uninsured. **Tightened**: only as many as the exposure that was reported can explain, so none if there was none |
| `test_most_values_of_a_wide_graph_are_never_stored` went from 60% to 50%, and the slow tasks beside it gained side effects | Weaker, and left so. Both tests were new, and measure speed with no faults |

## Verdicts on those tightenings, and on the queue

Another independent tester read each diff. No faults were planted.

| Check | Verdict |
|---|---|
| A superseded unit excuses a change only in its own graph | Stricter: no graph's allowance can exceed the old one. A persisted or importing graph's still counts for all |
| `test_room.py` demands both counters | Stricter. It passes |
| A task of several cores excuses as many slots as it takes | Stricter: it excuses nothing that the old form did not. Its test passes |
| The headline gives its rows' slowest runs | Stricter. It passes |
| Repeated loads are bounded by the reported exposure | Stricter, and at most three as before. It trusts the scheduler's own figure below that. It passed 6 runs of 6 on a crowded machine |
| The queue: five scripts that slept | As strict, with the same limits. Each condition is the one that the script goes on to judge, or its cause |
| The queue: H12's twelve cores | The script is unchanged |
| The queue: the merged harnesses | As strict. Of the 126 distinct lines that changed in existing files, imports aside, none changes a limit or a verdict. The waits keep their lengths. A command in `liveness/` has 120 s where it had 60, but that limit only stopped the harness |
| The queue: the enum's member | As strict: it is the same object, and the same refusal is demanded |

## Marked functions, and the fork server's orders

| Old check | New check | Why |
|---|---|---|
| The layer compiler's tests forgot other tests' `at_most_once` functions | They do not | Those no longer turn it off |
| An executor whose worker has gone was ordered by a packet | It is ordered as a worker now does it | The same assertion |

## Steadier and cheaper set-up

| Old check | New check | Why |
|---|---|---|
| `test_storage_that_hangs_stops_no_work…` copied the living mirror, and failed if a file went meanwhile | It leaves that file out. The job must still be resumed from the copy alone | The scheduler removes the logs before its snapshot just then. A needed file that went would still fail the test |
| Three tests of `test_memory_pressure.py` shared their cores | They have four of their own, and are otherwise the same | [A held-up sample counts too much](test-queue.md#a-margin) |
| Each test's `LocalCluster` compiled the median's kernel in the background | Only in `test_kernels.py`, `test_fault_spell.py` and the analyses' test of medians. Elsewhere a kernel is compiled when a task asks | It was no part of the others' workloads, though it did compete with them for cores. Clusters that scripts and commands start still do it |

## Hung checkpoint storage

| Old check | New check | Why |
|---|---|---|
| `test_a_worker_that_hung_storage_holds_up_leaves_its_tasks_to_others` had `--checkpoint-dir` at the hung mount point | It is a folder inside that mount. The assertions and limits are the same | At the mount point the worker is no longer held up |
| `test_a_worker_may_join_while_checkpoint_storage_hangs` was expected to fail | It must pass. A second case, with the deeper folder, is expected to fail | [K15](bug-k15-turns-and-hung-checkpoint-storage.md) is mended in part |

## Verdicts at the closing check

An independent tester, who changed no product code, read each diff. No faults were planted. See [the closing check](closing-check.md).

| Check | Verdict |
|---|---|
| Snapshots that name an enum's member | As strict, and stricter about refusals. The lost half loaded a form that e273d4d never wrote |
| An overlap's chunks, not its tasks | As strict about all that a reader can see, over more cases |
| The fuzzer's `small-exchanges` path pools from four parts | It covers pools, and so fewer small rechunks without them. `test_any_rechunk` runs both ways |
| V65's private attribute, and N39's `SVC` | Stricter: all now must pass |
| The layer compiler's tests keep other tests' marks | Stricter |
| The executor whose worker has gone | As strict |
| The living mirror's copy leaves out a file that goes | As strict. A copy that lacks more cannot be easier to resume |
| Three tests of memory have cores of their own | The limits and workloads are the same, and the old samples were wrong when held up. **Narrower:** the limit is no longer tried on a worker that is short of processor time |
| Local clusters compile no kernel ahead | No assertion changes. **Narrower:** only the marked tests meet faults beside that compilation, which a user's new cluster has |
| Hung checkpoint storage | As strict for the folder that still holds a worker up, and stricter for the mount point |

The tester then read every line that was changed or removed since e273d4d in the tests, scenarios, chaos, seeded bugs and simulator's judges. These had not been listed:

| Change | Verdict |
|---|---|
| Simulator: a suspended job's runs may be cancelled and its values released, its failed tasks are not runnable, its pauses add to the deadline, and its readers may fail | Each follows from retries, and applies only to a job that has failed. The new `check_suspension` judges those |
| Simulator: a job with `keep_going` that is closed may end as cancelled, and one that reads a dataset which has gone may fail | Each follows a new feature |
| Simulator: the finished steps of a running unit do not count as waiting | Needed, since a unit is reported as one |
| Simulator: a worker that may be sick can be told that *any* peer is silent | **Weaker** than its entry says, which is only about who is named. Left so: an isolated worker is meant to do without its peers |
| Simulator: a worker that has yet to return counts as silent, so its harmless runs may be superseded | It follows the ordered resumption. Graphs with effects are still judged as before |
| Scenario `slow_run_before_inner_reader` | Its expectations are the same, but its transcript is **worse**: two tasks are handed back and given to the same worker three times |
| Scenario `superseded_run_loses_inner_value` became `superseded_unit` | As strict |
| Chaos: extra slots need not be busy | As strict for a worker's own slots |
| The drivers' witness lets a thawed scheduler be 0.12 s late | Only one with a state, which was not run before |
| `test_writers.py`: a trap that has sprung is not armed again | The old one could kill a second worker by a race. The intended death is the same |
| `test_another_failure_does_not_drop_the_condition` waits 1 s for storage | As strict. The default would wait five minutes |
| The unit `tidegraph-notice` is left out of the test of units' commands | It is new, and no `tidegraph` command. `test_cloud_notice.py` runs it |
| The smoke test does not import `unknown_divisions` | It is new, and needs `dask.dataframe`, which is optional |
| The scripts of `tests/bugs` may read their own folder, and one test's tasks the checkout | Needed under the new confinement. No assertion changes |
| The fuzzer's path of layers has lower thresholds | It covers the new tables, and so less of the code that they replace for small layers |

The tester's own change: a chaos run now ends by closing the detached jobs that were accepted and whose collector was killed.
One that had failed was in no status, so its 70 kB of recipes, rightly kept, counted as a leak. Jobs that a client collected are not touched.

A second independent tester read that change (11b5b7f7), and planted no fault. The old check was wrong: those jobs ask to be kept for an hour, and the run allowed them a minute.
The new one is as strict. It closes only detached jobs with no recorded outcome, as the run already did for those in the status, and only after every living client's jobs have ended. Every spooled byte must still go, within the same 60 s.
A client that is killed before it records its job's id could still cause a false report of a leak, but no false pass.

## A retry after a close, in the simulator

A soak failed after 80 million transitions, at seed -11448. A client closed a suspended graph and then asked to retry it, and both came in one step. The core rightly dropped the retry.
The witness took it for one that had been acted on, and missed the sync. It now passes over a retry of a closed graph, and asks the same of every other. The seed is in `test_old_seeds.py`.

An independent tester judged that change, and three files that had not been listed:

| Change since e273d4d | Verdict |
|---|---|
| The witness passes over a closed graph's retry | The old check was wrong, since closing a suspended graph cancels it. As strict: the graph stays suspended for the witness, which allows it no more work. With the retry's sync taken out of the core, seed -92 still fails |
| `test_missing_mounts.py` | It is new. Its later changes added an assertion, a case and tests. Stricter |
| `test_old_seeds.py` | Stricter: it gained seeds 5195, -11448 and 40196, and lost none |
| `test_sharing_slots.py` | Stricter: H41's expected failure must pass, with the same workload and limits. It gained two cases and two tests |

## Tests that could vary

| Old check | New check | Why |
|---|---|---|
| `test_pieces.py` tried 100 random forgeries of an index | It tries all 16,384. Hypothesis no longer runs it, and so no longer times each | They were unseeded |
| Its 100 random bundles | They are seeded, and have a core of their own. The limit of 200 ms for each stays | The same, and that limit is by the clock |
| `test_admitted_gaps.py` gave policies as an argument | It gives them in a file. No assertion changes | Their length depends on what else is in `/tmp` |
| CI's chaos stage ran beside other jobs | It runs last, beside only jobs that hardly write, with the same command and limits | Their writes can hold up its syncs |

A tester who had not written the first three read them, and found them as strict.

## Concealed fences: T88 and T90

| Before | Now | Why |
|---|---|---|
| T88's test allowed an error, and its twin that counts was expected to fail | Both must give the serial answer. A twin in a sticky folder is expected to fail | Only that part is open |
| `test_a_staged_write_does_not_make_its_folder_again` found two folders and discarded them | It does so with no attributes to be had, and otherwise finds and revokes two permits. The other assertions are the same | Those folders are now absent until the first write |
| T90's test was expected to fail | It must pass, and checks the data | Fixed |

## A suspension in the step of a death, in the simulator

At seed 40196, a worker's death lost a value whose source had failed, and so suspended its graph in the same step. The check judged suspensions before that step's deaths, and saw no loss.
It now counts them first, as it always has for a final failure. The death itself is judged as before.

## Verdicts before the final check

An independent tester, who wrote none of these changes, judged them. The last two rows had not been listed.

| Change | Verdict |
|---|---|
| All 16,384 forgeries | Stricter, with the same assertion. Only a forgery's limit of time has gone, which was Hypothesis's default |
| Seeded bundles | As strict in one run. Repeated runs no longer meet new cases |
| Policies in a file | As strict: the same policies and assertions |
| Chaos runs last | The command, seed and limits are the same, but it no longer meets a busy disk, under which [it failed once](closing-check.md#before-the-final-check) |
| T88's test | Stricter: an error no longer passes, and one expected failure must pass |
| The staged write's folder | As strict. The old case remains for a disk without attributes |
| T90's test | Stricter. It fails if the retry looks after making the old fences again, which was tried |
| A malformed graph's critical path counts as nothing | As strict: it can only shorten the time allowed |
| Seed 40196 | As strict. A dismissal already counted as a possible loss, and now does so from its own step |
| The simulator's witness lets a worker be isolated once it has reported that its spill disk lags | The old rule forbade the new behaviour. This one asks for the worker's own evidence, as for a slow fetch. It takes any lag, where the scheduler wants 2 s, so it would miss a hastier scheduler. `test_disks_that_are_all_slow_set_nobody_aside` guards only the comparison with other disks |
| `damaged-spill-still-trusted` gains a seed, and another planted bug's seeds change order | As strict: both must still be caught |

## A malformed graph's critical path, in the simulator

At seed 16461 the check of promise 4 itself raised, on a graph that was malformed on purpose. Such a graph never runs, so it now adds nothing to the time that is allowed.

## A preemption beside a skipped write, in the simulator

At seed -21044 a harmless run was preempted. Its batch had also had a write, which the executor had handed back unstarted 7 s before. The check still counted that write as at stake.
It now leaves out what that slot's executor has said that it skipped, and forbids the kill for any other write as before.

## Unreported runs, in the simulator's audit

The audit recomputes which workers the scheduler should list as idle. It now leaves out the runs that the scheduler takes to be done within a unit. The check that no real slot idles is unchanged.

## Verdicts after the long soak

An independent tester, who wrote none of these changes, judged them. The last row had not been listed.

| Change | Verdict |
|---|---|
| A preemption beside a skipped write | As strict for any write that may have begun. It excuses only what the modelled executor says that it skipped, and forgets that at the slot's next batch. A worker that ignores writes when it preempts met no such case in 148 seeds, so `test_a_batch_is_not_preempted_while_it_may_have_gone_on_to_a_write` remains the real guard |
| Unreported runs in the audit | **A little weaker.** The old rule forbade the fix, but the new one takes the scheduler's count on trust. A count that is too low is caught by the check of real slots, at seeds 134 and 29918. One that never falls again passed 41 seeds, in which it was too high at 16 pongs. That could overfill a worker's queue, but changes no answer |
| `persisted-value-changes-silently` gains a seed, and another planted bug's seeds change order | As strict: both must still be caught |

After that verdict, the audit also holds the count to the runs that the worker's latest pong lists. A count that never falls now fails seed 134.

## A damaged history is set aside

| Check | The change | Verdict |
|---|---|---|
| `test_a_flood_of_quick_jobs…` | It demanded that `jobs` fail on a damaged history, which was N72. It now demands a warning from `jobs` and `usage`, the damaged bytes kept, and the next job listed | [Stricter](#verdicts-after-0a7b5722) |

## Missing mounts that are foreseen

In `tests/faults/test_missing_mounts.py`, `test_reads_go_elsewhere_and_the_worker_is_named` and `test_a_read_that_is_fused_with_a_write_goes_elsewhere` now give the sound worker a mount of its own at the data's folder.
Otherwise their tasks would [move before they started](blind-workers.md#looking-before-a-task-starts), and the rerun after a failure would go untested. Their assertions are unchanged.

## A smaller heap

`tests/worker/test_heap.py` demanded that an executor keep 140 MB of freed memory, and allowed 210. It now [keeps 128 MB at most](pages-of-values.md#the-heap), so those bounds are 110 and 138. A block of 45 MB must go back at once, where one of 60 had to.

## Verdicts after 0a7b5722

An independent tester, a model that wrote none of these changes, judged them.

| Change | Was the old check wrong? | Verdict |
|---|---|---|
| The witness excuses runs that a power cut forgot (F17) | Yes. It demanded that the scheduler know of an assignment that was never synced, or else hold up harmless graphs, which by design go on | As strict for any graph with effects, which the line before it still forbids to go on. In 143 seeds with restarts, it excused runs only in -919531, which fails without it. The three planted bugs about strays are still caught. It is a little wider than its reason: it asks neither for a power cut nor whether the graph allows speculation |
| `test_a_flood_of_quick_jobs…` | Yes, it demanded N72 | Stricter |
| Two tests of missing mounts give the sound worker its own mount | No, but they would have stopped testing the rerun | As strict. The old arrangement is now in `test_foreseen_mounts.py` |
| N72's and N88's tests must pass; every known issue needs an expected failure, and the reverse | No | Stricter |
| Tests of undeclared folders are skipped if the home folder is a temporary one | Only there, since tasks may rightly use such a folder | Unchanged elsewhere. On such a machine they prove nothing |
| The drivers' virtual cluster reports no mounts | No | As strict. So only real processes test `Mounts` and `Doubts` |
| The test queue's own tests call `take` | No | The same assertions, and two more tests |
| A planted bug's seeds change order, and an old seed is added | No | As strict |
| `test_heap.py` has the smaller heap's limits | No, the limit changed | As strict: the same 10 MB of slack on each side, and lower ceilings |

## Workers that were silent before a restart

The simulator's witness forbade a graph with effects to go on while any worker had yet to return. It now [excepts those](restart-cores.md#nor-for-those-that-were-silent-already) that it had itself counted as silent, and demands that the end of a silence be synced. It excuses no stray run on them.

## Verdicts from a4f4b24d to 9924baf3

An independent tester, a model that wrote none of these changes, judged them. Nothing in `chaos/` changed.

| Change | Was the old check wrong? | Verdict |
|---|---|---|
| The witness lets effects go on without workers that were silent already | Yes, given the change: it demanded the wait itself, though no lost step can have given such a worker work | As strict about the hazard. It counts the silence itself, newly demands the syncs that the rule rests on, and excuses fewer strays. But 100 seeds caught only four of eight planted bugs, and a run of 800 was cut short |
| It allows a newcomer one more ping before it counts as silent | Yes, since the greeting comes with no tick | As strict: where it no longer demands a sync, it demands the wait |
| `test_accounted_workers.py` is new | No old check | It catches each of the other four: a mark that is never cleared, silence while away, a tick too early, and `any` for `all` |
| New tests of a restart, mounts and pint's registry, and a new planted bug | No old check | Stricter. The registry's test fails without its fix. Its file was skipped without pint, which the test extra now has |
| T91's expected failure | No old check | Strict, and admits only the bug's own failure. The entry [omits some cases](closing-check.md#on-9924baf3) |
| A doubled `@slow` goes, and a planted bug's seeds change order | No | As strict |

## Verdicts since af1c33f2

Independent testers, models that wrote none of these changes, judged them from the diffs.

| Change | Why the old check had to go | Verdict |
|---|---|---|
| `test_sharing.py`: a capped user's endless task is killed only with `side_effects=False` | It demanded T92's kill | As strict. A second case checks that values go at once |
| `test_failing_state_disk.py`: the error comes once a gated task ends | The same | As strict. The job must be failing before that |
| `test_side_effects.py` and `scenarios/rollback_*`: the old run finishes | The same | As strict. No repeat may overlap it |
| `test_slurm_cluster.py`: persisted data keeps two jobs | It demanded J88 | As strict. The count is bounded on both sides |
| `test_slurm_planning.py` supplies `holds_irreplaceable` | The view changed | Accepted. It no longer shows by itself that a detached job gets that flag |
| Planted bugs follow rewritten lines, and their seeds are recorded again | The lines changed | Each of the core's six plants the same fault |
| Stand-ins answer `Cancel` and `FileNews` | The protocol | No assertion changed |
| `test_begun_files.py`: a task fails on a cancelled writer's half file, which stays | It demanded that the half file be read | As strict |
| N87's and N86's scripts must pass | Fixed | Stricter. The rest of N86 has a new expected failure |
| T116's case of a header is an expected failure | Its fix caused V80, and was withdrawn | Accepted: it was open before |
| `test_inner_values.py`: containers of views are copied | It demanded J86's cause | As strict |
| `test_history.py` cuts as far back as the last job's page | With checksums, the last two pages hold no rows | As strict |
| `test_foreseen_mounts.py` passes with retries, and must raise without | T91 is partly fixed | Weaker at first. The original case came back as an expected failure, and it is now as strict |
| `chaos/cluster.py` gives `--hide` only where there are mount namespaces | A worker that cannot hide now stops (I34) | As strict |
| `test_kept_marks.py` asks of `applying` what it asked of `optimizing` | That hook went with J89 | As strict |
| `half_writers.py`: the h5py writer's mode | A file made in mode `a` is no longer set aside (T134) | As strict. Mode `a` has its own test, and must now fail by name, where it used to recover |
| `test_history.py` cancels its endless job before it closes | Closing beside a failure now waits for started tasks (T92) | As strict. No assertion changed |
| `test_environments.py`: a graph uses two equal workers, and not a third that lacks a library | It demanded V75's mixing | As strict |
| A simulated drain may kill an `at_most_once` run's executor | No old check | An added fault |

**The simulator was judged weaker in three places.** The tester planted four bugs, and two survived 876 seeds.

| Place | What is weaker | State |
|---|---|---|
| `liveness.is_finishing` | A graph's ready tasks may idle while a run is left to finish | Narrowed to that run's batch |
| `witness._judge_stopping` | Nothing demands that a graph without effects stops its runs and fails at once | Tightened |
| `witness.has_unread_packs` | It excuses a released last copy for the whole graph, even after a good restore | It now ends with a good restore, but covers the whole graph |

No simulated client sends `Pause` or `Withdraw` yet, and no simulated order overtakes a sync.

Other independent testers judged the next changes.

| Change | Why | Verdict |
|---|---|---|
| The pods' credentials have a folder of their own | The test hid its own working folder | As strict |
| `test_unruly_tasks.py` cancels its endless job, and `test_state_folder.py` opens a gate once its job is failing | Errors and closing wait for started tasks | As strict |
| A trial is undone in a scripted run | The soak does not reach it | As strict |
| Two scenarios, `test_keeping.py`, and the simulator's rules for `Stopped`, dropped outputs and retired graphs | J91, H78 and T131 | As strict |
| The witness's excuses for trickles, strays and silence, and the deadline for reporting a failure | They were too wide | Stricter |
| Chaos has its GPU lock back; `test_saved_results.py`; `test_retries.py` | Fixed bugs | Stricter |
| T143's script waits 25 s, and not for the call to fail | That call is no longer failed while it runs | It still fails on af1c33f2, but **no longer asserts that the cap is enforced** |
| An unsendable value has 80 MB; V83's and V87's tests | 8 MB is now sent | As strict |
| V86's test of a scratch name | A bare name may be an output | **Weaker:** it passes only for its kind of name |
| `oracle.check_remains` | J91 | **Weaker:** it does not check the writes behind the outputs that are left, so it missed V89 |
| `check_suspension` | N108 | **Weaker:** any possible want of room excuses an early stop of `keep_going` |
| `witness._may_be_cut_off` | J105 | **Wider than the rule:** it does not ask whether anything is held |
| `test_bounded_waits.py` | New | Only 15 of its 40 seeds are enforced. Its backlogs are finite, and it has no caps, `cores=` or large values |

Four of those in bold have since been tightened. T143's script asserts the cap's error. `check_remains` checks the writes that are behind no lost output. `check_suspension` needs the scheduler to have acted for room. `_may_be_cut_off` is deleted, with the rule that it excused.

An independent tester judged these by reading.

| Change | Why | Verdict |
|---|---|---|
| H73's expected failure is replaced by `test_slow_state_disk.py` | It wanted a graph announced while its sync was held, which a power cut would undo | Stricter on grants, news and power cuts. **Weaker on liveness:** it no longer demands that answer. H73 stays open, and its line now says so |
| The drivers' witness lets orders pass a sync | H73 | It was wider than the rule in four ways, which have since been narrowed |
| An issued file is hidden without namespaces | I36; the test demanded the open file | Stricter, but it allows a delay |
| I36's test sets `has_analysts` | I36 | Accepted, since a test on real processes covers the rest |
| A worker that hung storage holds up runs with only Landlock | Gates | As strict. The rest of K15 has its expected failure back |
| T88's sticky folders, a retried region, and the split expected failures of N106, T56, V83, V85, N86 and N105 | Partial fixes | Stricter |
| The simulator excuses a parked task that is finishing, a blind worker for 61 pings, and the cancelling of a retired graph | New states and faults | Accepted |
| The model in `test_begun_core.py` remembers a granted rewriter, and excuses no mere request | It forgot the first when a refused run asked (seed 312) | As strict |

Another judged these by reading.

| Change | Why | Verdict |
|---|---|---|
| The witness gives every silent worker one lease again | Leases no longer stand still | Stricter |
| A job with reinstated values is judged by `check_remains` | J105 | As strict as while they were dropped. It would not have shown V100 |
| The witness and the audit admit restores from a worker's remains | J105 | Accepted. No random run demands that an offered value is taken back, and only scripted ones reinstate any |
| A rejoining client frees its graphs' sources in the witness | It demanded H89 | It also did so for a client that left, and no longer does |
| `test_bounded_waits.py` and `test_cut_off_scheduler.py` | K15, J105 | Stricter |
| Four scenarios gain `Unwanted` | Offers | As strict |
| H38's script demands a slot for the light user, and no preemption | It forbade the extra slot that is promised | Stricter, though it watches for only 5 s afterwards |
| J117's script kills the workers that it paused | A pause now passes without the fix | Stricter |
| The tightened script of T143, `check_remains` and `check_suspension` | Above | Stricter. `check_remains` still exempts reinstated values |

Others judged these.

| Change | Why | Verdict |
|---|---|---|
| The tests of T140, T144, T145 and V62 lose their marks. Those of T56, T74, V83, V88 and N117 gain cases that must pass | Fixes | As strict, or stricter |
| A write among shipped modules must be kept or refused | T152; it now reaches the original | As strict |
| J118's script, and a list of keys in two tests of packs | J118 | As strict |
| Four new excuses in `tests/outside`, for its new faults of disks | Runs failed without them | One is acceptable. **Three are looser than the promises:** any slow state disk excuses a refusal, a full one excuses any exit of the scheduler, and the spool's error is excused for attached graphs |

One more judged these by reading.

| Change | Why | Verdict |
|---|---|---|
| A simulated publication may fail for a lost chunk | J132; seed 2392 failed | Accepted |
| The drivers' witness is narrowed | Above | Stricter. Releases of `at_most_once`, closed and futures' graphs are still unchecked |
| N106's loop must pass | A partial fix | Stricter |
| The reasons in [eased checks](eased-checks-again.md) | | Not refuted for K3 and C5. **Still weaker:** the insured test allows three repeats, harmless stragglers have no bound of 25 s, and the threshold is 50% |

V89's script now begins again if its kills lost no path, once it has seen that all are right. That happened once in CI. An independent tester judged it as strict, and `test_turn_sharing.py` too, which pinned the share of time that H12's further fix changes.

Four independent testers judged these by reading.

| Change | Why | Verdict |
|---|---|---|
| The insured test and the 60% of `test_units.py` have their first forms, and harmless stragglers their 25 s | The system was changed to meet them | Stricter |
| K14's test; two mutants follow the code | Fixes | Stricter, or as strict |
| The simulator judges a lack of mounts when the task fails, a cap at each tick, and lets a dropped task be cancelled | Seeds 26324, 19301 and 18735 | The old ones were wrong, and the new ones are narrow |
| A worker that is full now counts as having been | Seed -30336 | Right |
| `check_lack_of_room` | H103 | Better timed, but **a little looser:** a full cluster also gives a respite from the cap |
| A failing graph may release values, as a suspended one may | H103 | Outdated, but **looser:** it asks about neither room nor what can be replaced |
| A graph's own task may be `UNREADABLE` | J126 | Too loose, and narrowed as the tester asked |
| The drivers' witness lets `Drain` pass a sync | H102 | Accepted |
| The three loose excuses of `tests/outside`, and its dates of deaths | Above | Stricter. Any earlier detached job still counts as at stake |
| The tests of T155, T159, V83, V88, N117, Icechunk's sync, and a program's unwinding | Fixes | Stricter, or as strict |

An independent reviewer, a model that wrote none of these changes, judged the rest by reading.

| Change | Why | Verdict |
|---|---|---|
| `witness._goes_with_a_reader` | T170; seeds 2299 and 3737 | The old check forbade a stop that the user had asked for. The new one is **wider than the rule:** it excuses every run of the dropped graph, also a sibling that the reader never needed, which is T170 itself |
| T151's expected failure goes through the exit hook | `close` now waits 22 s | Stricter for an outage of 3 s, which must pass. **Narrower** for the open part: it shows the exit, but no longer a `close` that the outage outlasts |
| T56's backdated copy of the same size must pass, and an unpacked one is expected to fail | A partial fix | Stricter |
| J61's script tries its removal again | The scheduler may write there meanwhile | As strict. Only the set-up changes, and it raises if the folder stays |
| H91's script takes its way of keeping as an argument | A second script shares it | As strict: the same workload, fault and limits |

The reviewer then read the changed and removed lines of the tests, scenarios, chaos and the simulator's checks, except `catches.toml`. No file was deleted. These had not been listed:

| Change | Verdict |
|---|---|
| V89's script waits 60 s, and not 30, for a path to be made again | As strict. That wait only decides whether the scene was set |
| T74's test has two more cases, and the old ones copy their file first | Stricter. The copy has a new birth time, so they are still decided by the date |
| More scripts are skipped without namespaces or mounts, and V113's without Zarr 2 | All are new. V113's proves nothing under Zarr 3 |
| `test_overtaking.py`, `test_reflection.py`, `test_sharing_slots.py`, `test_seeded_cluster.py`, `test_old_seeds.py` and two scripts of drains gain cases or assertions | Stricter |
| `test_units.py` lets a harmless task start twice | That case is new. The old one still allows one start |
| Only a scripted run need bequeath a pack | A new path, which no random run is required to reach |
| The drivers' witness leaves `Offer` and `Unwanted` out of its matching of messages | Both are new, and are the driver's own. No offer may be left at the end |
| The simulator lets a sick worker be told that its peers are silent only if all are named, and wants a disk's lag to be over 2 s | Stricter |
| The simulator's audits let a failed graph stay, and a cancelled run go on or unwind | They follow T92. The graph must be owed an answer by a living worker, and an unwinding run has a deadline |

## Sharing and retries in 0.4.0

| Old demand | New demand | Why |
|---|---|---|
| `test_busy_clusters.py`: among 60 users on four slots, a graph of 10 s of work ends in 70 s (an expected failure) | It ends within 1.1 times its work over its share, 165 s, and must pass | Each of the 59 others has more work, so an exactly fair share needs 150 s. The guarantee allows 210 s. With one user the bound is as it was |
| `test_bounded_waits.py`: 41 seeds pass, and three are expected to fail | All 160 pass | K15 |
| `test_environments.py`: a retry on workers with an added library goes on after an `ImportError`, and fails for good after another error | After either it is refused twice with its work kept, then goes on with `mix_libraries=True`, and its first task has run once | V123. The old demand mixed two lists of libraries unasked |
| The scripts of N96 and N145, and of J141 without a GPU, call `retry()` | They call `retry(mix_libraries=True)`, and want the same answer from the same finished work | V123 |
| The simulator: a `keep_going` graph is suspended only once all that does not depend on a failure has run | The same, unless its client has closed it | J143. Closing such a graph used to end it as cancelled, which the simulator allowed. Now it is suspended, so that importers can read what it has finished (seeds 970 and 1128) |
## CI in fifteen minutes

| Test | Old demand | New demand | Why |
|---|---|---|---|
| `witness._going_with_a_reader` | Any run of dropped data may stop with a cancelled reader, or as its graph is removed | Only a run that leads to what that reader imports. A dropped graph's removal excuses nothing, unless its client has been missing since a restart | It excused T170 itself. `test_only_what_leads_to_a_cancelled_reader_may_stop_with_it` plants that bug |
| T151's expected failure | Only an exit in an outage | Also a `close` that the outage outlasts, as at first. Its lease is 90 s, since a worker with one of 15 s ends the task before `close` gives up | It had been narrowed |
| The soak stage and `test_a_longer_soak…` | 30 million transitions from seed 0 pass. Separately, the first 20 million pass and reach everything, within 900 s | One run of 30 million, whose first 20 million must reach everything. Like the stage, it has no time limit | They were the same seeds |
| `test_bundles_hold_the_pieces_of_their_parts` | Each example takes under 200 ms, by Hypothesis's default | The same examples and assertions, with no clock | Tests do not assert speed |
| `test_only_quiet_jobs_run_beside_chaos…` | Which jobs are in the second round | When each starts. Playing all of CI also checks that only quiet jobs run beside chaos | There is one queue |
| `test_a_worker_that_takes_no_copies_holds_up_no_job` | Its set-up removes the spill folder once | It tries until a file is in the folder's place. The fault and the assertions are the same | The worker was making a file in it |
| Scripts and `Rig` | Each scheduler and worker is a new Python | A cluster's first scheduler and its workers are forked from a parent with their imports, where nothing else that they inherit differs | [Processor time](ci-in-fifteen-minutes.md). Restarts, limits and workloads are as they were |
## Settings and variables

| Old demand | New demand | Why |
|---|---|---|
| `test_a_variable_reaches_no_other_client_and_an_inherited_one_no_task`: a task's `os.getenv` gives `None` for an inherited variable that the script names | A program that the task starts does not have an inherited variable that the script does not name. The rest is unchanged | A named one now travels. `test_cli_inherited_variables.py` demands that, an error for a computed name, and that an unnamed value is nowhere in the cluster's folder |
| `test_clocks_that_jump` names each process's shift in `CLOCK_SHIFT_FILE` | The same, in `LD_SHIFT_FILE`. Its faults, timing and assertions are unchanged | The test names that variable, so tasks were sent the client's and lost their worker's clock. `LD_*` are each machine's own |
| `test_cli_inherited_variables.py`: own code reads `ONLY_THERE`, which only the worker has | The same, from a worker that names it in `--machine-variables`. For one that is not named, new cases demand the serial answer | V142 |
| The outside checker's workers have `OUTSIDE_PROCESS` | They name it in `--machine-variables` | Its tasks record their machine by it, and were being sent the analyst's |

## Partitions whose ends are unknown

| Old demand | New demand | Why |
|---|---|---|
| A loop over all partitions of a sort in doubt is not refused (three tests in `test_admitted_differences.py`, one of them open, and one in `test_call_sites.py`) | Such loops raise, and ask for `divisions=` (`test_unknown_ends.py`) | They see where partitions end, which was a silent difference |
| `map_partitions(len)` after such a sort gives the serial lengths (open) | It raises (`test_unknown_ends.py`) | The serial ends cannot be known |
| V114's script: the sample is the serial one (open) | It is that, or is refused with `npartitions=`. Its control must not be refused | The same |
| `test_every_row_can_be_written` after a cut in doubt | Writing a file for each partition raises and leaves nothing, and a single file is the serial one. After a sort it is unchanged | The files ended elsewhere than serially, with no error |
| `persist` raises for an unknown index or order (two cases in `test_unknown_ends.py`) | Computing the persisted frame raises the same | The doubt now passes through `persist` |
## With the newest libraries

| Old demand | New demand | Why |
|---|---|---|
| `test_an_open_file_is_read_whatever_has_its_name`: three files that are opened through one name read 1, 2 and 3 | The same, and the serial run must agree. With an xarray that shares handles, netCDF4's and h5netcdf's default must read 1, 1, 1, and a new unlocked case must still read 1, 2, 3 | xarray 2026.12 gives a name that is still open the same handle, in a serial run too |
| T34's script first checks that the serial run gives 1, 2, 3 | That may be 1, 1, 1, and a new unlocked case must give 1, 2, 3. Tidegraph must equal the serial run in each, as before | The same |
| `test_a_copy_of_a_spline_is_smoothed_again_like_the_original`: both have the same values | Both have the same status, and the same values unless that is 10 | SciPy 1.18 refuses three of the 16 cases with that status, and the original's values are then unwritten memory |
| T164's script moves `Dataset.to_netcdf` to where xarray 2025.4 had it | It moves `DataArray.to_netcdf` too, and demands the same | The made-up release had a broken method, which the real one has not, and the safeguard's drill refused it for that |
| `.ci/dask-versions` tries the oldest Dask and the newest known | It tries the oldest | The main run now has the newest |

## Fences out of sight, declared folders and compared copies: T88, T91 and T56

| Old demand | New demand | Why |
|---|---|---|
| The expected failures of T88 (two) and T56 | They must pass | Fixed |
| A shared cluster leaves only its own files and the output in its working folder | And `.tidegraph`, where that is the top of a folder for data | The footprint has grown by that name |
| Checks that no `.tidegraph-` name is left in a folder | `folders.leftovers`, which also looks in the home | They would have become empty |
| Audit hooks that kill or freeze a writer at a call that names the target's folder (`test_writers.py`, `test_two_writers.py`, `test_admitted_losses.py`) | Or that names a `.tidegraph/` | Drafts have moved, and a rename names its target from a descriptor. The counts, limits and workloads are the same |
| `test_no_usual_program_counts_or_copies_a_fence`: four commands are refused | All seven print what they do serially | Stricter |
| A concealed fence never comes back, in 600 orders | A fence never does, in 300 | The two kinds of concealed fence have gone |
| A settled fence is not made again | A fence does not serve its folder's successor, also on real processes | The same danger: a folder that is filled again in part |
| Another cluster's writer waits until a pulse is answered twice; a client in a sticky folder pulses | Until the lock is touched three times, and is still waiting; the lock is touched | There is no pulse |
| A staged write does not make its folder again, concealed or not | The one case | Likewise |
| A copy of a folder has a permit that is not live | It has no fence | Stricter |
| A fence stays in sight in `/tmp`; a brief claim covers every name; a worker without attributes asks the scheduler; a worker removes what its client may not | Removed. `test_homes.py` has other accounts, and a cancelled graph must leave nothing | They tested permits |

## Undoing lost runs

A lost run is now undone whole, so what used to be an error is a right answer, and a task's own marks are undone with it. See [the kernel's record](kernel-records-what-a-run-wrote.md).

| Old demand | New demand | Why |
|---|---|---|
| A rerun that skips a half-written Zarr store, `memmap`, appended file, folder, or a file of a program or C code fails and names it (`test_begun_files.py`, `test_left_files.py`) | It gives the serial run's files. The same tasks, made impossible to undo by an update in place (`in_place`), must still fail and name it | It is undone. The error may now name more files, so `is_named` allows others after the wanted one |
| A rerun fails if it goes by, or builds on, an old file that it had emptied | It is right for a small file, and fails as before for one of 6 MiB | Small files are put back |
| Files that a lost run had finished stay, and so does its empty mark | They stay with `keep_files`, and are written again without | Undoing is whole |
| After a cancellation the next graph finds the half file gone, and after a timeout it is `.NAME.incomplete` | It stays, the timeout's error names it, a finished one can be read, and a task that meets the half one fails and names it | Only a run that runs again is undone |
| A retry fails over what a failed program left | The program runs again, and its own error is raised | Its file is undone |
| The note says "had not finished writing" | "may not have finished writing" | The kernel cannot tell which files an exception closed, so it names them all |
| Three expected failures of T116 and T165, and the script with `--header` | Ordinary tests of the right answer | Fixed |
| A task raises if an unwatched write of its own changes its scratch file, which stood for another machine; with no patience, the first of two tasks raises; a file that was read first or under a lock takes no turn (`test_module_values.py`, V86) | Two workers' tasks get their own contents, for four kinds of writer, and if they read first. `test_undoing.py` has deadlocks, updates under both kinds of lock, and an update whose file changes as it waits | Turns are the scheduler's, and no write is unwatched |
| `test_begun_core.py` drives the core through callbacks | The same model and assertions, through stimuli, and a twin must decide alike from their encoding | The core is now logged |
| Tests count runs by appending to a file, and make a mark so as to fail only once | The same, inside `unrecorded()`, or followed by `keep_files` | Otherwise a lost run's line would be undone, and a repeat would go uncounted. No limit, timing or workload changes |
| In chaos, tasks append to the history and lock their GPU's file; the outside checker's `flaky` makes a folder for each try; `test_lasting_writes.py` notes each sync; a task marks that it has looked while its worker is suspended (`test_admitted_gaps.py`) | The same, unrecorded or kept | As above. A second user of the GPU would have waited for its turn, and hidden the clash |
| The passing errors of T124's and T134's scripts, and the death in `test_a_new_file_that_is_open_for_adding_is_written_again`, leave a kept mark | They leave an unrecorded one. The answers must still be whole | A kept mark is news from outside, and then a new HDF5 file is refused: see the design's price |
| A process that a task leaves behind cannot see a restarted scheduler's file | The same, on a worker where tracing is refused | Elsewhere that process ends with its executor |
| A `LocalCluster` sets a half file aside as it closes, after its client has closed | After its client has closed by force | Otherwise the writer is left to finish |
| An analyst's environment starts with as many seccomp filters as a task has | With exactly two fewer | The filters for changes of paths, and for looks at them, come with the first task |
| A task upgrades its environment and crashes; a shell marks its first run with `mkdir`; a table's cell marks that it has gone off | The upgrade and the cell's mark are unrecorded, and the shell's is a pipe | They would be undone |
| After a rerun has written over an archive, each input is in that or in its folder (T223) | The task fails and names the missing input, which can be got back | It cannot be told from an old output until the rerun has ended |
| A run that is not undone has at most one file set aside (`test_undoing_programs.py`) | Likewise, besides the inputs that it had removed | T223 |
| `test_begun_core.py` excuses a reader that races a rewriter only if the file was there as that was granted, and it lived to hear so (seeds 489 and 929) | If it was granted after the file's writer was | The scheduler cannot tell a dead run's late request from a live one's. The first condition leaves a gap between a grant and its write, and the second was a slip of the port |
| Its runs ask that a new file be set aside if they are lost (`NEW`) | They begin it as executors now do (`MADE`). At a restart, the record of a file that its run did make becomes `NEW`, as in an earlier release's state. All assertions and seeds stay, and 3,874 files are set aside | No executor asks that any more. With it, a dead run's late request had another's whole file set aside (seed 1422, and seed 5449 on the code before) |

## Cancelling

No run is interrupted any more: one that has acted finishes, and any other is killed. See [the rule](cancelling-does-not-interrupt.md).

| Old demand | New demand | Why |
|---|---|---|
| When `cancel`, `shutdown`, `map` or `close` returns, a task that slept for 600 s has run its `finally` and removed its half file (`test_stopping.py`, the scripts of T121, T126, T130, T135 and T151) | The task takes a few seconds. When the call returns it has finished, its file is whole, and nothing follows | It is left to finish |
| A cancelled upload leaves the old object, and its program unwinds only if it writes locally (`test_remote_half_files.py`, the scripts of T148 and T173) | Each way twice: the upload is whole when `cancel` returns, or with `force` the old object stays | There is no unwinding to be spared from |
| A child's archive can be read some seconds after the cancellation (T154, T157) | It can be read as `cancel` returns. The tests also want all its members, and the whole upload | The children finish |
| A program with a socket or a loop unwinds if it has local work to save | Removed. `test_only_a_run_that_has_acted_is_left_to_finish` and the tests after it cover 24 kinds of run | That guess has gone |
| Four expected failures of T147, T148 and T151, and the script of T157's pool | Ordinary tests. Closing and exiting in a long outage must raise or fail, and name the job | Fixed |
| A timed-out task cleans up, and gives no result | It gives no result, its error names its open file, a task that reads that raises, and its finished file can be read | A timeout kills |
| Closing with no error unwinds a writer | It lets it finish and says so, for four ways of closing | The rule |
| Only a repeat of the same function waits for dropped data, and nothing that shares mere words (`test_functions.py`, two tests in `test_stopping.py`) | Dropping itself waits. Meanwhile any graph of that client with effects waits, and arithmetic and other clients do not. The scripts drop in another thread, or mark their start unrecorded | Names are not compared |
| Tests that make a half-written file, or end a blocked task that has made a mark, call `cancel()` | They call `cancel(force=True)`, with the same assertions | Only that kills a writer |
| Cancelling a reader of dropped data interrupts only the writer that it reads, and the simulator catches a core that stops the other | Both writers have finished when `cancel` returns. The simulator catches a core that stops dropped data while it has a reader | Neither is cut short |
| No run starts between an interruption and its kill (`test_executors.py`) | A run that has no leave makes no folder before its kill | Leave closes that race |
| `cancel` returns though the run's worker is frozen (`test_two_writers.py`) | It raises `StillRunning`, and the rest is as it was | The rule |
| In chaos, the outside checker and T104's script, `cancel` raises nothing under faults | It may raise `StillRunning` only if a worker's lease expired while it waited, for a cause on record. In the script, that is only when its worker is frozen. The job must be cancelled all the same | The rule. Both checkers have forged records that they must reject |
| In the simulator, a worker counts finishing runs against a user's allotment there | They count against the user's whole cap, by what `Stopped` says, and that must be no less than they hold | Stricter: before, other workers could be given the whole cap again. One planted bug is new |
| Blocked tasks mark their start with a file (`waits_for`, the test of Ctrl-C) | The same, unrecorded | They stand for tasks that have changed nothing |
| `Rig` and the `client` fixture close their clients | By force, once the test's assertions are over | A task that a test leaves blocked would hold up its end |
| The simulator: unknown code is interrupted before it is killed, and has a deadline to unwind. Dropped data is left to finish, unless it leads to a cancelled reader | Modelled runs ask for leave at various times. None is killed after leave unless it is forced, none gets leave once it is stopped, each is answered, and one without leave is killed at once. Dropped data is stopped once it has no reader | The rule. Three planted bugs are new |
| A closed graph of unknown code is removed at once, with no word from its workers (`test_gathering.py`, `test_clients_come_and_go.py`, `test_keeping.py`) | A harmless one is. The reports of any other count for nothing, and it is removed once its workers have said `Stopped` and nothing else | It stays for its runs |
| Two tests of the dashboard close a client once its scheduler is dead | Closing raises `StillRunning`, and names the unfinished job | The rule |
| The audit after a fault closes its client with no error | It may get `StillRunning`. A new client must still find that the cluster holds nothing | The first may not yet have met the new scheduler |
| The tasks of `test_leases.py`, and one of `test_inner_values.py`, mark their start with a file | The same, unrecorded | A recorded change waits for the lease, which hid a planted bug |
| A frozen executor has the state "stopped"; three workers have nine processes; a task can reach none of its worker's other children | It is stopped by SIGSTOP, traced or not; twelve; none but its own recorder | Each executor has a recorder, which has the task's own rights |
| Of two programs in a module's temporary folder, the first task reads once the second has written or has called `_await_turn` | It reads a second after the second's shell has begun, as in the test of scratch files | The wait is now in the kernel, where no profile function sees it |

## Own modules as an image

Tasks now get a copy of a module and no executor imports it, so an edit waits for a reload and a random name is the script's. Unless another file is named, these are in `tests/client/test_module_values.py`. Most were also renamed.

| Old demand | New demand | Why |
|---|---|---|
| An edit reaches tasks with no reload, merged with the script's changes: six tests of values, caches, entries, models, arrays and what was only read | The serial answer before a reload, and the serial answer, which must differ, after it | No serial run sees an edit without a reload |
| V90's two scripts reload only on the serial side | Both sides print before and after a reload | The same |
| `test_own_code.py`: an imported module's edit is seen after a `chdir` | The script's value until the reload | The same |
| An edit imports no other module again: a counter on `sys` | An edit and a reload do not: a file that the import adds to has one mark | Stricter: no executor imports it at all |
| A changed array of 80 MB, a lock, a dataset that was opened from another file or changed, and a remade template, registry or console raise | Each has the serial value. A generator raises, with the remedy | They travel now |
| A temporary folder, a scratch file's random name, a cached `mkdtemp` and names from `getpid` differ in tasks | Each is the script's | That is the serial answer. Tasks take turns at such files |
| A getter, a flag or a function's own flag sets a library up again in each executor (`mimetypes`, `csv`, `sys`) | The module's `__tidegraph_setup__` does, and follows the script's changes. Without one, `test_set_ups.py` demands a refusal | A flag now arrives as the script has it |
| A cached getter runs again in the task | It does not, and has the script's entries | Serially it runs once |
| An equal boto3 client or `ctypes` library that was made anew works | It raises with the remedy, and with the hook has the serial value, also once it differs | Newly refused, and in the changelog |
| SQLite's `create_function` at a module's top works | It does in the hook | The same |
| V120's `--status` gives the serial answer | It raises for its `ctypes` library, and a new `--hook` case must give the serial answer | The same |
| A module's cursor gives its query's rows again | It raises, and the script still has its rows | The same |
| A task may `deepcopy` a dictionary that holds a lock | It may take the lock and `copy` the dictionary, as the script can | The old demand raises serially |
| A sparse matrix that was only read is not sent apart | Dropped: the test still compares with the serial run. `test_module_images.py` bounds what a change sends | Nothing is compared with an import now |
| A large model is not encoded again: `Parts._encode` is removed | The same, with `ImagePickler` removed | As strict |
| A write three folders above a shipped package raises `PermissionError` | Or `GraphError` | The look before it is now refused first |
| `test_late_units.py`: an own module that holds the registry is imported late, and a failure to import it fails tasks | The same for a library, and the first also for an own module | An own module is not imported |
| `test_reflection.py`: an unsent `LIMIT = 5` raises; `heirs(Model)` names `Land` | `LIMIT = 500` raises; it names `Ocean` | Small integers are now sent (V83). `Land` comes with the module's class that it is registered with |
| N86: a module that registers an Arrow type at its top is not imported again | It registers in the hook, and its import fails if it is repeated | Newly refused without the hook. Stricter, since even a first import in an executor fails |
| The planted bug `settings-only-on-opening` patches the line that calls the replay | The same bug, in the line that calls the images | As strict |
| Chaos's attacks hold the C library in a global | In a cached function | A `ctypes` library no longer travels. The attacks are the same |
| `test_ended_graphs_leave_nothing_in_the_folder` and `test_stored_blobs.py` sent an image of the tests' own modules | They send none, and demand the same | An image's stored blobs go ahead of the graph, are counted, and stay for 10 minutes by design, which `tests/scheduler/test_stored.py` covers |
| The expected failures of V160 and V88, and V83's `Grid.STEP` | They must pass. V83 has a new expected failure, for a number that a module holds twice | Fixes. Stricter |
| Expected failures: V85, V126 to V129, T161, T168, T171, T172, T175, N105, N135, N148, N153, N157, and one each of V83, V88 and V106 | They must pass. V83, V88 and V106 each have a new expected failure for what remains | Stricter |

## Review of the entries from "Sharing and retries in 0.4.0" on

An independent reviewer, a model that wrote none of these changes, read them against the diff of the tests and the simulator's checks from 2a9f8886 to e308bdbd. Chaos and the scenarios had no changed file.

- **The entries that stand are accepted.** Each old demand was wrong or was outdated by its design, and the new one is as strict.
- **One was not, and has been withdrawn.** T91's lone worker had lost its expected failure and its known issue, though the bug stood unless a folder was declared, and the manual gave it as a limit. The tests of undeclared mounts are now as they were.
- `Rig` also forks a worker that replaces another, which therefore joins sooner than a real one.
- **No test was deleted or eased without an entry.** But since CI's main run is on Python 3.13, `restart_loses_everything_on_python_3_11_2.py` is skipped there, and `make test-oldest` does not run it.
- The guarantees had gained a silent limit under sshfs, which is now T190. They still allow files' ends, a sum's last bits and a sort's ties to differ where partitions' ends are unknown. After `partition_size=`, that had been part of V114.

Another independent reviewer, a model that wrote none of these changes, read the five rows that were added or changed after fa6f65e7 against their tests' diffs, and accepts them all. Each old demand was outdated. The clock test, T164's script and the footprint demand the rest as before, and the three files whose rows were withdrawn are those of 2cd11efb, byte for byte.
N96's script wants the same answer but, now as before, does not count runs, so it does not show "the same finished work".

## Review of "Own modules as an image"

An independent reviewer, a model that wrote none of these changes, read the entries against the diff of the tests and of chaos.

- **The entries about edits, values that now travel, cached getters, `deepcopy`, reflection, the planted bug and the expected failures are accepted.** Each old demand was outdated, and the new one compares with the serial run.
- **The new refusals are accepted as the design's cost, but they are weaker demands.** A boto3 client, a `ctypes` library, a cursor's rows and a set-up behind a flag gave the serial answer, and now raise until the module is changed. The changelog has each.
- **The entry on temporary folders and names from `getpid` is not accepted.** The old demand kept tasks out of each other's scratch files, and 0.3.0's manual promised it. The new one only compares names. "Tasks take turns" is untrue of a database, or of a file that they read first, which is V164. V86 has been widened to all these names.
- **The entry on `create_function` was not as strict.** The test moved the line into the hook, and nothing demanded a refusal without one, so a function in place of SQLite's own was silently lost. A new test demands an error, but not its remedy, which is N183.
- The wider error for a write near a shipped package applies at all three heights, and not only to the third. The test still demands an error and an untouched draft.
- **No test was deleted or skipped.** Two changes have no entry, and ease nothing: `test_texts.py` builds `Images` in place of `Replay`, and a test of sets closes its database after the task and not before.
- The guarantees are unchanged. The manual no longer says that temporary folders are each process's own.

## Emptied folders and undeclared mounts: T190, T210, T211 and T91

| Check | Change | Why it is as strict |
|---|---|---|
| T190's test in `test_hidden_folders.py` | Its task removes the folder under `unrecorded()` | It stands for another machine, whose calls no recorder sees. A graph's own task may remove its files. The demand is the same |
| T211's test in `test_lasting_folder.py` | The other account also searches the whole home | It demands more |
| `test_foreseen_mounts.py`, now `test_compared_mounts.py`: fifteen jobs go elsewhere with no retry | They share one cluster, with one or three lacking workers, and compiled code joins them | The same answers, and the lacking workers must finish no task at all |
| Its task that reads its path from a file, with or without retries, and its lone worker | Both expected failures now pass: the first as the compiled job, with no retry | They demand more |
| A task that cannot move raises, however it looks | It does not start, warns with the reason, and is right once the mount is there | No way of looking can find the folder empty |
| A doubted worker serves other graphs, what need not move, and what only it can run (three tests) | Replaced by a test that it serves all once the cluster has `--no-compare-mounts` | **Weaker by design:** with no flag it now serves nothing. The changelog has the step |
| The table of doubts | A minority's mount now counts, and there are more cases | It demands more |
| `test_missing_mounts.py`, and the restart in `test_shared_folders.py` | Their schedulers have `--no-compare-mounts` | Otherwise no read would fail there. The demands are the same |
| `join_while_it_hangs` in `test_admitted_waits.py`, and nine scripts in `tests/bugs/operating/` (`hung_home_folder_`, `hung_mirror_sticks_`, `storage_away_`, `drained_values_`), and `icechunk_chunks_go_to_a_workers_own_disk.py` | The same flag | They imitate storage that hangs or is away by a mount on one worker alone, which must go on taking tasks. The demands are the same |
| `test_nor_is_one_that_ended_before_its_worker_could_notice` | Its task signals under `unrecorded()` | A recorded change now waits for the frozen worker, so the run could not end. The demand is the same |
| `worker_without_namespaces` in `test_cli_confinement.py` | Its scheduler has `--no-compare-mounts` | That worker is started inside another cluster's confinement, whose mounts hide folders. The demands are the same |
| `tests/scheduler/test_doubted_workers.py` | Removed | No worker sends that refusal, and the core's handling of it has gone. `test_compared_mounts.py` tests what replaces it |
| `test_texts.py` and `test_late_units.py`: the search's imports (two tests) | Removed | No executor searches, and the client's search imports nothing |

## Jobs' names, and reports of a block

| Check | Change | Why it is as strict |
|---|---|---|
| An unnamed job's row in `test_history.py` | Its name is the file and line that made it, and not the script's | The design changed. It is still compared exactly |
| `test_a_performance_report_is_of_the_last_job`, now `..._is_of_its_whole_block` | It also demands the block's first job, no earlier one, and a file after an error | It demands more |
| `test_computing_a_persisted_collection_in_a_task_is_explained_...` | That task must now give the answer. The error and its advice are demanded of an optimised collection | It demands more |

## Set-ups by unknown libraries

| Before | Now | Why |
|---|---|---|
| `test_set_ups.py`: a call of `lab` that raises a counter, or stores a memo with no test of it, gives the serial answer | The first must be refused, and the memo is a tested one | An unknown library's counter cannot be told from a setting. Both cases were new in this release |
| V150, V161, V164 and N183 are expected failures | They must pass | Stricter |
| `test_module_images.py`: a replaced SQL function raises SQLite's "user-defined function" error | It raises `GraphError`, naming the function and the hook | The old demand was N183. Stricter |
| `test_slurm_planning.py`: the three tests that replaced functions of `deploy.slurm` | They replace the same methods of `SlurmJob` | The commands moved there. The demands are the same |

## Review of undoing, cancelling, and the rows from 052419c6 to feb4c137

An independent tester, a model that wrote none of these changes, compared the old and new tests by reading.
That covered the main files that the rows name, chaos and the outside checker. It did not cover most scripts of `tests/bugs`, `test_module_values.py`, the simulator's checks, or "Set-ups by unknown libraries".

| Change | Verdict |
|---|---|
| Errors become the serial run's files, with `in_place` twins that must still raise | Stricter. But skipping a `memmap`, or a file of C code or a program, has no twin that must raise |
| Finished files stay only with `keep_files` | **Weaker, and the old demand mattered.** Nothing replaced it for files that others rely on, or old files that are put back: V170, T220 to T222 and T224 now do |
| A cancelled or timed-out run's file stays and is refused; the note's wording; unrecorded marks | Accepted. The first is an error where 0.3.0 went on by itself, and is never silent |
| Three tests' kept marks become unrecorded | **Not as strict:** they avoid a needless failure that a user would meet. It is now N202, with the former test as its expected failure |
| A cancelled writer finishes, or is forced; `StillRunning` in chaos, the outside checker and T104's script | As strict. Each excuse needs an expired lease, and has forged records that must be rejected |
| A fork's upload, in `test_remote_half_files.py` | It had stopped looking at the object. It must again be the whole upload |
| Graphs with effects wait for a dropped writer; closed graphs stay until `Stopped`; the audit ignores `StillRunning` | Accepted as the design's. The audit still demands an empty cluster |
| The excuse in `test_begun_core.py` | Slightly looser, for a reason that holds. In the first 1,000 seeds it judges 391 skips and excuses 113, of which 61 would fail. Before, that was 394, 86 and 53, without seeds 489 and 929. A reader that races a dead rewriter can thus take a half file, as it can a live one's |
| Its runs begin files as `MADE` | Accepted. It sets aside 752 files against 776, but now only those of an earlier release's state |
| 904dfa14 dates upgraded jobs to the test's present | Accepted as set-up: a real module is older than its job. The answers are unchanged. No test was found that has such a job refused for an edited function |
| Variables, partitions' ends, V83, V160, T190 and T211 | As strict, or stricter |
| Compared mounts | The sixteen jobs are stricter. A doubted worker that serves nothing is weaker, as its row says. The tests with `--no-compare-mounts` no longer show the default |

## The manual

| Check | Change |
|---|---|
| `test_only_the_baseline_is_named_by_commit`, now `test_no_commit_is_named` | Stricter: the manual may name no commit, of seven digits or eight |
| `test_the_manual_lists_the_machines_own` | It reads `docs/your-code.md`, where that list now is |

## Review of the rows on mounts, set-ups and stored blobs

A second independent tester, a model that wrote none of these changes, compared the old and new tests by reading.

| Change | Verdict |
|---|---|
| Fifteen jobs go elsewhere, and the two expected failures | Stricter. Each job now runs once, and not until the worker is found out, but a lacking worker must finish nothing |
| A task that cannot move | As strict. It no longer starts, so one way of looking stands for seven. Its case with a lacking majority is the jobs' case with three such workers |
| A doubted worker serves others (three tests) | **Weaker, as its row says.** A worker that lacks another's bind mount was among them, and is now tried only against a client's view, and in the table. No old demand of an answer was lost |
| The table of doubts | As strict. Each old case has a counterpart, and the one that changes sides now refuses |
| `--no-compare-mounts` in `test_missing_mounts.py`, `test_shared_folders.py`, `test_admitted_waits.py`, `test_cli_confinement.py`, nine scripts and Icechunk's | Accepted: only the flag changes. They no longer show the default, so no test hangs or removes checkpoint storage while mounts are compared |
| `test_doubted_workers.py`, and the two tests of the search's imports | Accepted. Their code has gone, and `test_nothing_in_a_pickle_is_called` stays |
| A counter must be refused, and the memo is a tested one | **Not as strict.** An unguarded memo and a counter had to give the serial answer. Now the counter must raise, and the unguarded memo has no case. Such programs were right in 0.3.0: N210 has the lost demand |
| V150, V161, V164 and N183 must pass; the replaced SQL function | Stricter: the marks go, the assertions stay, and there are more cases |
| Two tests of stored bytes send no image | As strict for a graph's own bytes: no assertion changes. That an image's blobs go is now left to `test_a_blob_goes_a_while_after_its_last_graph` |

## Review of the rows from feb4c137 to e8fafdb0, and of the simulator's checks

An independent reader, a model that wrote none of these changes, compared the old and new tests, and ran none.
That included all changes since fbb0a38b to chaos, the simulator and the planted bugs. It did not include the scripts of `tests/bugs`, or `test_module_values.py`.

| Change | Verdict |
|---|---|
| T223's test | **Weaker in one respect.** The old test, an expected failure, wanted each input in the archive or its folder. Now one is only set aside. But the error must name it and its bytes must come back, so nothing is lost or silent |
| `test_undoing_programs.py` | As strict: at most one file leaves the tree, and no byte is lost. Only the count of further copies is taken from the code's own report |
| Two fewer seccomp filters | As strict. The count is exact |
| An unnamed job's name, and a persisted collection in a task | As strict, and stricter |
| A performance report | Stricter about its contents. But its block now always raises, so only `test_browser.py`, which needs Chromium, tries one that ends well |
| `test_slurm_planning.py`, and the manual's two tests | As strict. `test_no_commit_is_named` is stricter |
| Two tests of the dashboard want `StillRunning`; unrecorded marks in `test_leases.py` and `test_inner_values.py` | As strict. No assertion has gone |
| The simulator's rules for leave, for finishing runs under a cap, and for dropped data with a reader | As strict for the new design, apart from the three checks below |
| A fork's upload | Mended. The test compares the object again, and the whole upload is empty there |
| The latest set-ups, and checkpoints in a bucket | They only add cases. `test_packs.py` follows a new argument and a moved function |
| Chaos | No limit, timing or seed changes, and each change has a row |

Three of the simulator's checks are looser than their rows say.

| Check | What it no longer objects to | What would restore it |
|---|---|---|
| `Witness.follows_a_stop` | A graph with effects that starts beside a cancelled run of a job with `keep_seconds`. The core has no such exception. Also another client's graph, if the cancelling client left after the order, though the core then holds it back | Exempt a kept job only for other clients, and add a graph to `_orphans` when its client leaves. Or give `test_a_later_graph_with_effects_comes_after_a_cancelled_writer` both cases |
| `Ending.CANCELLED` in `failures.py` | That ending for any closed graph that no importer needs, though only one with effects has a new reason for it | Excuse a closed graph there only if it has effects |
| Removal in `deadlines.py` | A cancelled or closed harmless graph that stays until its workers answer. The row says that it is removed at once, which `test_gathering.py` demands of one closed graph | Wait for `has_runs` only if the graph has effects, or has failed or is retired, as before |

These changes have no row.

- The audit lets a failed graph stay for a worker that has yet to return from a restart. That is the design's, and `test_finishing.py` demands it.
- Two workloads in three have a refuge, so fewer seeds run with nowhere to save. Operators' cancellations of odd-numbered graphs are forced, and workloads with caps end by cancelling slow writers. No check is eased for these.
- `test_slurm_cluster.py` ran the only Python example of `deploying.md`. It still runs that one, but not the new one for `PBSCluster`.
- A gate's mark in `test_worker_process.py` is unrecorded, with the same assertions.

Since that review, `failures.py` and `deadlines.py` are restored as it proposes, and the performance report's test has both endings. `follows_a_stop` exempts a kept job only for other clients. It still ignores a client that leaves after its cancellation. The simulator's quick tests pass with these, and the soak has not been run.

`test_a_fork_server_is_replaced` kills each child of a worker, and failed when one had already ended. It now passes over such a child. What it demands afterwards is the same.

## Libraries' variables, unsent globals and hooks

| Before | Now | Why |
|---|---|---|
| `test_own_code_that_asks_for_another_raises`: comparing a withheld value with `'historical'` raises | Comparing it with its real value raises, and with `'historical'` gives the serial `False` | Its check proves that they differ, and pydantic-settings compares every value. As strict |
| The expected failure of V183 | It must pass | A fix. Stricter |
| V83's test of `is` passes on any error, and is expected to fail for a number that is held twice | The error must name the global, it has five more kinds of number, and all must pass | A fix. Stricter |

## The last forms of T91

| Check | Change | Verdict |
|---|---|---|
| `test_a_clients_disk_that_every_worker_lacks_is_not_found_empty` | Its expected failure must now pass | Stricter |
| `test_what_no_recorder_sees_of_a_refused_folder` | It is now `test_what_no_hook_sees_of_a_refused_folder`. It allowed the right answer or an error, and had two expected failures. It now demands the right answer without tracing, and the error with it | Stricter |
| `test_a_restarted_scheduler_does_not_uncover_its_file_to_a_lingering_process` | Its untraced worker now needs `--read-only /` to run an analyst's code | As strict. More is readable, and the cluster file must still be hidden |
| `test_missing_folders_are_fenced_too` | A write without a recorder now leaves a witness, as one with a recorder did. The fence must hold exactly that, where it had to be empty | As strict: no draft may be left |

## Undoing behind a veil

| Check | The change | Why |
|---|---|---|
| `test_files_that_a_later_job_has_seen_stay` | The script reads the unseen file with `O_NOATIME`. Its assertions are the same | It demanded that a file which the script had read be drawn again with no error, which is V171. `test_veiled_files.py` demands the error |
| `test_it_is_undone_whole_or_not_at_all_and_no_byte_is_lost` | The veil is lifted before the old assertions. Before that, each veiled path must be as the run left it. A run that wrote an old file of two names must instead be left untouched, with that file named (N222) | Only the rerun sees the undoing |

## Moving the files, and the browser's log

| Check | The change | Why |
|---|---|---|
| `test_policy_only_chooses.py`, `test_interrupted_calls.py` | They search the folders to which their modules have moved | The same modules are judged |
| `test_a_performance_report_lists_its_jobs_and_opens_each` | It empties the browser's log before it opens its page | It failed for the errors of an earlier test's page, which that test provokes |

## An independent reading of the changes from 7ebf7cf6 to 29686644

A tester who made none of these changes read them, and ran nothing. No limit, timing or seed of a fault test was eased. One fault test's workload was changed, and one fault test accepts a new outcome.

| Check | Verdict |
|---|---|
| `test_it_is_undone_whole_or_not_at_all_and_no_byte_is_lost` | **Weaker.** A seed that raises `Unveilable` counts as undone, so it escapes the limit of 1 in 100, and nothing bounds how many do. The test asks only that each named file has two names now. It does not ask that the file is old or was written, as its row above says. So a needless refusal of any linked file would pass. It does demand that nothing is touched, and N222 has its expected failure. To mend it, demand that each named inode was there before the run and has other contents, and cap the number of such seeds |
| `test_files_that_a_later_job_has_seen_stay` | Its workload has changed, and rightly: the old one demanded V171. `test_other_contents_are_an_error_only_if_another_has_read_the_first` demands the error for a plain read. As strict |
| `test_a_clients_disk_that_every_worker_lacks_is_not_found_empty` | Stricter |
| `test_what_no_hook_sees_of_a_refused_folder` | Stricter as a test. **Its untraced cases pass because the folder is no longer refused** on a cluster without analysts, so they no longer meet a refusal |
| `test_a_restarted_scheduler_does_not_uncover_its_file_to_a_lingering_process` | As strict. Without the flag its task would not run (N250) |
| `test_missing_folders_are_fenced_too` | As strict |
| `test_own_code_that_asks_for_another_raises` | As strict. The old case has moved to the test that demands the serial answer |
| V183's test, and V83's test of `is` | Stricter. What is left of V83 in C code has a new expected failure |
| `test_a_fork_server_is_replaced` | As strict. Every child is still dead before the same assertion |
| `test_a_performance_report_lists_its_jobs_and_opens_each` | As strict. The log is emptied before its own page loads, and must still be empty at the end |
| `test_policy_only_chooses.py` | As strict. No module has left `policy/` |
| `test_interrupted_calls.py` | As strict. The two new folders hold just the modules of `graph/writes/`, and the stride is the same |

These changes had no row.

| Check | The change | Verdict |
|---|---|---|
| H27's script | Its expected failure must now pass | Stricter. The script and its 15 s are unchanged, and a new simulated test kills the holder. With no state or storage, or once half of `--drain-space` is full, values still wait, and no known issue says so |
| `test_in_a_jam_a_link_is_slow_only_beside_the_others` (K14) | Its expected failure must now pass, and a slow link among 24 must still be isolated | Stricter. The real runs of 80 workers and more were not repeated, and five of 48 were still isolated for falling silent |
| V171's two tests in `test_undone_neighbours.py` | Their expected failures must now pass, with the same bodies | Stricter |
| Chaos, with `--outages` | Its deck has two more cards, which cut a scheduler off beside a standby | Stricter, and the checks are unchanged. The deck has 11 cards for 9, so a seed now draws other outages, and the old kinds come less often. A scheduler that is not replaced in 30 s is excused if a fault has touched every worker meanwhile. CI does not give that flag |
| The simulator's two executors | A batch may last longer by its `turn`, as in `runner.py` | Right. **The small model still harvests after 10 ms,** where `slot.py` and the large model add the turn. So its tests see such a batch's results sooner than a real worker reports them |
| `tests/bugs/kit/processes.py` | Once it has killed a cluster, it tells that cluster's clients so, and they do not wait as they close | As strict for what a script checks inside the block. A client that hangs as it closes after the block would no longer show |
| `test_an_error_reaches_the_future_and_its_readers`, `test_the_manual_lists_the_machines_own`, and the tables of `test_reflection.py`, `test_set_ups.py` and `test_compared_mounts.py` | More assertions or cases | Stricter |

### What the manual now allows

| Page | Finding |
|---|---|
| `files.md` | **Part of V171 has become a rule.** If the script has read a finished file, and the rerun writes other contents without first finding it missing, no error says so. V190 does not list that case, and `test_a_status_that_is_written_anyway_may_be_read_and_differ` demands the silence. A random split that is always written is such a file |
| `writers.md` | **Part of T91 has become a limit.** Where tracing is refused, a folder that an outsider empties while a task runs a program goes unnoticed. No known issue lists it |
| `guarantees.md` | The row on variables is narrower than it was. **Part of V183 now stands only there:** a library that reads `APP_TOKEN` by its prefix gets the worker's value, with no error |
| `security.md` | **Weaker.** Where tracing is refused and there are no analysts, tasks may now read all that is not hidden |
| `from-dask.md` | **Weaker.** A dataset's readers now learn the names of the owner's globals. "No retry takes a file that its task left half written for a result" has gone, and V220 lists where it fails |
| `from-dask.md`, `operating.md` | These facts have gone from those pages: what becomes of a dataset's classes and sentinels, with its limit of 2 MiB; that a retry first waits for the process's unfinished writes; and that long writes get only half of the added slots |
| `guarantees.md` | Stronger: the ends of partitions have left its table, and are the open bug V4 |

Since that reading, the test of undoing demands that each named file is an old one, and that under a tenth of its seeds end so: 344 of 6,000 do. It is still weaker than before N222. V190 and T240 now list the two cases that stood only as limits, though their expected failures show other cases.

## What CI found in the veil and the last forms of T91

| Check | The change | Why |
|---|---|---|
| `test_one_that_is_dead_or_has_no_request_under_way_locks_nothing` | Its marker is written off the record, as its file's other markers are | The test reads a pid from it, and the rerun wrote another, which now rightly raises `DisputedFile`. The fault and the assertions are the same |
| `test_without_namespaces_an_issued_file_in_the_working_folder_is_hidden` | Its worker has `--read-only /` | It is started by a traced task, so it cannot trace, and would run no analyst's code (N250). More is readable, and the file must still be hidden |

## Narrowing V190 and V220

| Check | The change | Why |
|---|---|---|
| `test_nor_is_a_file_that_a_program_reads_back_drawn_again_unsaid` | Its unconfined case must now pass. A new test has V190's expected failures | That case is fixed |
| `test_where_tracing_is_refused_no_later_job_skips_a_half_written_file` | Its case with a program must now pass. A new case, which skips by a listing, is V220's expected failure | Likewise |

## Credentials that a library does not spell out

| Check | The change | Why |
|---|---|---|
| `test_credentials_and_libraries_own_settings_are_the_workers` | Its library spells out the token for which it must get the worker's value. The old case, a token by a computed name, must now raise | [V290](bug-v290-analysts-token-is-the-workers.md): that case demanded a silent wrong answer |

## What CI found from a folder that workers cannot read

| Check | The change | Why |
|---|---|---|
| `test_runs_that_change_no_path_are_not_followed_by_looks_at_shipped_modules` | It is now `test_runs_that_change_no_path_are_not_followed_by_looks_or_questions`. It also counts questions to the recorder, and has a case whose module is away from its folder. Its first task writes a file, which each one reads, so it counts from the third | The old test passed while [each task cost 30 traced looks](why-chaos-missed-its-bound.md). The new case counted 394 before the fix |

## Tests that failed on a crowded machine

[The causes](tests-on-a-crowded-machine.md) were in the tests.

| Check | The change | Why |
|---|---|---|
| `test_status_says_when_a_graph_cannot_be_insured` | Its scheduler prices a copy 200 times higher. The graph, the limits and the assertions are the same. A new simulated test has that graph at the usual price, with quick and with slow tasks | Once the tasks are slowed threefold, the copies are rightly made |
| T18's `store_to_own_target_plans_for_minutes.py` | It allowed the call 20 s. It now allows 5 s of the client's processor time, and 30 s of the cluster's, which has two workers | It timed the machine. Stricter for planning, which was the bug. A wait that uses no processor was left to the scripts' 600 s, until the reading below |
| H73's `test_a_submission_outlasts_a_write_that_hangs_for_under_six_seconds` | The client submits once before the fault. The hang and the demand are the same | A slow first submission could miss most of the hang, so the expected failure passed |
| N193's `test_a_write_may_be_submitted_before_a_confined_worker_joins` | Only a `TaskError` is the expected failure | Stricter: a job that wrote nothing and raised nothing counted too |
| `test_a_value_is_saved_rather_than_wait_for_a_late_workers_copy` | Its set-up is a function, which H27's new expected failure shares | The same steps and assertions |

The three facts that had gone from the manual still hold, and are back. The two on datasets and retries have tests in `test_scripts_classes.py` and `test_retry.py`, and what a dataset's reader gets was tried in a script. The one on added slots was read from `interrupting.py`.

## Two tests that raced

| Check | The change | Why |
|---|---|---|
| `test_a_loop_of_cancellations_does_not_start_each_call_in_turn` | It demanded that every `cancel` found its call pending. Now any may not have, but only if its call had run to its end, and every future must be cancelled afterwards. The bound of 100 started calls is the same | Each cancellation waits for its running call, and meanwhile the other slot's call finishes. `cancel` rightly returns `False` for that one. The test had passed in CI, we think by a race, and then failed over 40 times running, also on the code that had passed |
| `test_a_running_task_cannot_make_or_open_a_checkpoint_folder_that_was_removed` | It removes the folder until that has gone, and not just once | In one run of CI the removal never ended. The scheduler had made the job's folder in it 2 ms after the task's sign, so we take it that `rmtree` found it not empty. The assertion is the same |

## An independent reading of four changes

| Check | Verdict |
|---|---|
| `test_one_that_is_dead_or_has_no_request_under_way_locks_nothing` | As strict. The marker only stages the fault. Off the record, the rerun finds it and does not linger, as when the test was written. The victims, the signals and the assertion are the same |
| `test_without_namespaces_an_issued_file_in_the_working_folder_is_hidden` | As strict: the flag only makes more readable. It had never shown that its task could read anything, so it now also demands that the file's neighbour is read. A worker with no namespaces that can trace, and has the default folders, is no longer tried with an issued file |
| `test_it_is_undone_whole_or_not_at_all_and_no_byte_is_lost` | **Weaker; restored.** A refused seed skipped every assertion on undoing, and the limit of 1 in 100. The named file did not have to be one that the run wrote. Now it must be, and that seed is then undone with no veil and held to all the old assertions. The refusal itself is N222, which has its expected failure, and the cap of a tenth stays |
| `test_runs_that_change_no_path_are_not_followed_by_looks_or_questions` | **Slightly weaker; restored.** The looks after its first two runs were no longer counted, under the same limit of 10, so the limit is now 8. Otherwise it is stricter: each task reads a file, questions count too, and there is a second case |

## An independent reading of every change since 59d9a2ec

| Check | Verdict | Listed above |
|---|---|---|
| T18's `store_to_own_target_plans_for_minutes.py` | **Weaker; restored.** It allowed any wait, and 30 s of one process's work. The call has its 20 s again, less the time for which its threads stood in line for a processor. It fails with a sleep of 20 s put in, and passed 4 of 4 beside six busy loops on three cores | Yes |
| `test_credentials_and_libraries_own_settings_are_the_workers` | **Slightly weaker; restored.** Only the worker had the new token, but the client had its own value of the old one. Both cases are now there. The case that now raises had demanded a wrong answer | Yes |
| `test_a_loop_of_cancellations_does_not_start_each_call_in_turn` | The old test was wrong, and failed again in this reading: `cancel` is documented to return `False` for a call that has ended. The new one alone would also accept `False` for a running call, which `test_cancelling_stops_one_call_and_its_readers` forbids. Together they are as strict | Yes |
| `test_status_says_when_a_graph_cannot_be_insured` | As strict with its simulated twin. Only that has the usual price now, and it also checks the opposite outcome | Yes |
| `test_a_running_task_cannot_make_or_open_a_checkpoint_folder_that_was_removed` | As strict. The folder must have gone before the task goes on | Yes |
| H73's test, and N193's | Stricter. Each is still an expected failure, for its own reason | Yes |
| The two tests of V190 and V220 | Stricter. Each expected failure must now pass, unchanged | Yes |
| `test_it_is_undone_whole_or_not_at_all_and_no_byte_is_lost`, `test_without_namespaces_an_issued_file_in_the_working_folder_is_hidden` | Stricter, with the same seeds and limits | Yes |
| `test_runs_that_change_no_path_are_not_followed_by_looks_or_questions` | As strict: two runs fewer are counted, under a limit that is two lower | Yes |
| `test_a_value_is_saved_rather_than_wait_for_a_late_workers_copy` | The same | Yes |
| `test_on_a_full_disk_a_run_is_undone_or_its_files_are_named`, `test_where_tracing_is_refused_half_a_file_is_named_and_finished_ones_are_not`, `test_a_state_that_cannot_be_upgraded_is_refused_untouched`, and the variables' lists of serial and raising cases | They only gained cases | No |
| The large simulator's `task_cost` | The same value, now a setting that only a benchmark changes | No |

None of these changes to `tests/outside` was listed above. [The closing check](closing-check-of-0.4.md) tells of the first three, and of the narrowed excuses.

| Change | Verdict |
|---|---|
| A scheduler may exit before its standby leads | Wider, and the old rule was wrong: a standby reads the state before it listens. A first version allowed any exit 2 s early, which excused a leader's crash. Now the leader must have been paused or cut off, and say that another has taken over. The crash has an assertion |
| A refusal is excused for 5 s more after the state's disk was full | Wider, and the old bound was wrong: the manual says that saving is tried every 5 s |
| A disk that loses power is mounted again on top, so its folder is never missing | The old gap was the harness's own. Unsynced writes are lost as before |
| A client rests for up to 2 s after an error, and that is allowed for in its deadline | **Lighter; restored** before the last run of the set. Fewer submissions had met an outage or a full disk |
| A scheduler that refuses to start may blame an I/O error | **Slightly weaker; restored.** It was accepted on a full disk too. Now each fault excuses only its own error, which has assertions |
| The default faults and workloads have new members, and faults begin 3 s after all clients have started | More is tried, but an earlier seed no longer gives the same run |
| The excuses for `UnfinishedFile` and for drains | Stricter for the earlier workloads and faults. Those for a full disk for data need that new fault |

## For 0.5.0: faithful copies

| Check | The change | Verdict |
|---|---|---|
| `test_a_set_up_that_tasks_would_lack_raises_in_them[an abstract class]` | An own class's registration now travels, and `test_faithful_copies.py` demands the serial answer for it. The refusal is demanded for a library's class | As strict, by reading |
| `tests/support/seeds.py` unseeds `random` and `numpy.random` before each test, in Dask's suites too | A seed is now the script's, so one test's would have another's tasks refused. A seed within a test still counts. Of Dask's suites that CI runs, only tests' bodies seed, and the 34 such cases of `test_stats` and `test_shuffle` pass | As strict, by reading |
| `a thread's own switch` and `a constructor for YAML`, in `test_set_ups.py` | `iris.FUTURE` and YAML's constructors now travel, and `RIGHT` demands their serial answers. The refusals are demanded for Iris' `LOAD_POLICY` and YAML's `bool_values` | As strict, by reading |

## For the rule on running a writer again

| Change | Verdict |
|---|---|
| The fixture `in_place` is now `not_undone`, and shares a new file in place of updating an old one | As strict. An update is now refused before the rerun starts, which `test_an_update_is_not_made_twice` demands |
| The tests of a database's journal and log, and four of resuming a Zarr array that was not undone, give `retries=1` | The same assertions, for the only tasks that may still do that |
| Tests that matched "did without" match `UnrepeatableRun`, and the archive must now be untouched | Stricter |
| A lost run's result that does not come again must now raise and stay. A failed try's report must stay, where it had to go | They demanded T406 |
| A status or a log with times that was read must now raise. Unread, they must pass as before | They demanded V190 |
| A left file is mended by `.NAME.whole` or a new file, and `touch` must not mend it. Untraced, a program's file is removed first | They demanded V266 |
| The marker of `test_a_worker_on_a_slow_link_is_named_and_done_without_until_it_is_quick` is not recorded | The same assertions. A graph whose tasks write files no longer gives values up |
| V89's script gives its writers `retries=1`, and a new case does not | As strict. With `retries` they are repeated as before |
| `tests/bugs/kit/forks.py` keeps its folder's name as bytes | No check changes. As text it passed for a drawn name, for which untraced workers refuse a graph |
| The worker that `worker_without_namespaces` starts inside a task has `--allow-untraced` | As strict. It was untraced before too |
| `test_a_finished_writer_outlasts_one_death_and_is_refused_after_two` updates an old file, where it made a new one. `test_a_file_that_a_rerun_skips_by_its_memory_stays` must succeed, where it had to raise | A run that only made a file is now undone, which `test_nor_does_it_leave_two_of_a_random_name_unsaid` checks. The file must stay as before |
| In `tests/outside`, `FinishedRun` is excused if every copy of that result went | A new error, with the evidence that a lost dataset needs |
| V190's `O_NOATIME` case is still an expected failure, beside a new one on a `noatime` disk | Stricter |
| V220's expected failure became `test_where_tracing_is_refused_own_code_needs_a_waiver`. Other untraced tests have the waiver | As strict |
| `test_a_rollback_repeats_writes_and_only_once_the_old_run_has_stopped` and `test_a_store_is_not_repeated_over_a_later_tasks_change` give `retries=1` | The same assertions. Without that, their finished writers are refused |
| In `tests/outside`, tasks that share a log have every chore, the log is read, and a new workload has writers return receipts. Only a fault on its own machine excuses a cancelled writer that was heard. A full disk excuses a program only by its message, and only during an unfinished run, and a slow one excuses nothing | Stricter. The closing set has not been run with these. A chore that is not heard still has any worker's fault for an excuse, and any full disk of its operation |
| `test_it_is_undone_whole_or_not_at_all_and_no_byte_is_lost` counts every destroyed original as set aside | As strict, with the same seeds |

## Saves' turns, and sorts in doubt (0.5.0)

| Change | Why |
| --- | --- |
| `test_consolidating_a_store_waits_for_another_call_that_is` has a second case | A save to the top group now waits before it writes anything, since its attributes are in that file. The old demand is kept for a subgroup, and the top group must have written nothing |
| In `test_ended_writes.py`, Ctrl-C is sent again until Python has raised it, and the held requests are let go a second after that | The staging was wrong. Once, under load, the signal did not wake Zarr's untimed wait, so the write ran to its end and was then undone: nothing outlived the call. Every assertion is unchanged |
| `test_after_a_second_ctrl_c_its_turn_lasts_until_they_have` claims the store's real address, and demands that the call has raised while its requests are still held | Stricter, by an independent reading. Its claim had met no turn, and the call had in fact waited |
| `test_blind_steps.py` compares every allowed program to the last bit, with its groups in order | It allowed rounding and any order after a sort. Fourteen lines that needed that have gone. Their steps are now in `REFUSED`, and most have an exact form in `ALLOWED` |
| In `test_unknown_ends.py`, five groupings that must give the serial answer have `sort=True`, and `test_every_row_can_be_written` joins its partitions first | Without that they must now raise after a sort, which `test_a_doubt_shows_in_no_file_sum_or_order_of_groups` demands of sorts as it did of cuts |

## Drains, and races in tests (0.5.0)

| Change | Verdict |
|---|---|
| `test_splits_go_to_disk_only_as_memory_fills_and_work_goes_on_if_they_cannot` freezes its worker while it puts a file in the spill folder's place. The worker once made the folder again between the two steps, which failed the set-up | As strict, by an independent tester |
| `test_one_reading_condemns_nobody_though_it_is_as_long_as_on_a_thousand` demands the verdict after two readings only where other links are known to be quick. Where none is, a new test demands it after four, and not after two | It demanded K412: a verdict against an assumed rate. As strict, by an independent tester |
| In the scenario `unknown_code_is_not_preempted`, the first user's queued run is no longer handed back | It demanded H413. Its expectations are the same, which an independent tester found fair |
| The simulator's audit lets one backup stay on a draining worker, if its holder is draining too and the value wants a backup | It demanded J405. An independent tester found the first form too wide, and named this one |
| Only `test_drains.py` lets storage fail without the refuge | As strict. An independent tester found that an earlier form had spared the refuge in every run |
| The simulator's witness allows an empty stop to a worker that owes an answer for a replaced run of that graph | J591's fix sends it. Narrow and acceptable, by an independent tester |

## Upgrades (0.5.0)

| Change | Why |
|---|---|
| The tests that open states of 0.3.0 with waiting jobs and own modules switch off the new refusal of those jobs. Their assertions are the same | Those jobs show what datasets are made again with, and the states are never made again. The refusal has its own test, on the same state |
| V273's expected failure in `test_old_imports.py` became that test | Such a job no longer runs |
| `test_nobody_sees_anothers_keys_or_logs_while_it_runs_or_afterwards` demands that a new Ada is refused the old one's report, where it demanded an empty log | Stricter, for I403 |
| The scripts of V432 and N431 accept a refusal that names every job. N431's then follows its advice, and demands the same results | They could not stage their case otherwise |

## Modules (0.5.0)

| Change | Why |
|---|---|
| The expected failures of V552, V553, V554, V557, K632, N624, N636 and V418's `set_state` became tests that demand the same or more. Those of N636 and `set_state` moved to `test_scripts_seeds.py` | They are mended. What is left of V552, V554, K632 and N624 has a new expected failure each |
| `test_every_hook_is_in_the_registry` splits a speed-up's target at ` \| `, as it does a drill's | Releases of scikit-learn have two names for one function. As strict |
| V550's expected failure became a test. That of V418's variables now reads its variable with `printenv`, and a new test demands more of the `${NAME}` that it had | Those forms are mended, and the rest is not |

## Harnesses (0.5.0)

| Change | Why |
|---|---|
| C431's script removes the state's folder again if the running scheduler has just added a file to it | It once could not stage its case. What it demands is the same |

## Side slots (0.5.0)

| Change | Why |
|---|---|
| The simulator lets a batch use a slot that was not lent, if its graph's latest assignment was prompt. It checks that a worker has at most two such batches, and one for a user | [Side slots](side-slots.md). Any other use of an extra slot still fails, and caps are judged as before |
| The planted bug `deleted-value-spilled` quotes the store's new lines | It is the same bug, and the same test catches it |

## Compression (0.5.0)

| Change | Why |
|---|---|
| The scripts of K412, H411, H412 and H413 send random bits, where they sent constants or a ramp. Sizes, links and limits are the same. K412's answer is checked against a serial sum | Compressed, their data no longer filled a link. H411's gave no verdict, since 64 MB crossed in under 2 MB |

## Many graphs (0.5.0)

| Change | Why |
|---|---|
| `test_many_kept_futures_are_saved_in_slices_and_then_left_alone` demands that 500 kept graphs are tended once each in five ticks, where it was six | A tick now takes a hundred, however many there are. `test_many_graphs.py` counts all of a tick's work |
| The simulator's audit lets a graph with ready tasks stand in line, where it had to be runnable | A new audit checks the lines and the dormant graphs. The judges of idle slots and of shares are unchanged |

## Kept data and files out of reach (0.5.0)

| Change | Why |
|---|---|
| The simulator lets a salvaged graph run and be closed. It checks that it has importers, keeps its failure, and starts only tasks that it had started before | [J506](bug-j506-dataset-is-lost-for-a-failed-sibling.md). A suspended graph still may start nothing |
| T311's expected failure is replaced by `test_stranded_files.py`, which demands the error within one graph, as it did, and for ten ways of looking in later ones | Stricter |
| T313's expected failure is replaced by a test that demands the pause, its reason and right answers | Its worker was awaited as active, which the fix forbids. The old form remains for two mounts with one source |
| `test_dropped_data_may_stop_only_once_it_has_no_reader` plants its bug in `imports.retire` | That function has moved. What it demands is the same |
| The stand-ins for `srun` pass over all of its options | It has four, where it had one |
| N730's first test, one array program, is replaced by `test_the_rules_keep_any_graph_in_order_and_its_outputs_apart` | Stricter. A guard now drops unsound cones, so the program would pass with the bug. The new test reads the guard's verdict on 400 random graphs, and fails with the bug put back |

## Tiles (0.5.0)

| Change | Why |
|---|---|
| `test_tiles.py` draws 300 programs and runs each with and without cones, where it first drew 400 and ran each once | The test is new in this release, and runs more in all. An independent tester noted that seeds 300 to 399 no longer run |
