# Checks that were changed after they failed

A fault test that fails is answered by fixing the system. These were changed instead, so each was
judged again, against the promises, by a reviewer who had not made the change.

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

A second reviewer agrees. No promise says that a lost output has no copy, so the old count was wrong.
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

A second reviewer agrees. The delays and the timeout are the same, and only the kernel's answer is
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

Judged by a reviewer who had made none of the changes. Where the table counts faults, each was planted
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
one that names a persisted output with a random task behind it. A third reviewer judged that.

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

Judged by a reviewer who had made none of the changes. Each fault was planted in a copy of the code, and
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

**A reviewer who had not made the correction found it right,** and got both verdicts again. The outage is to be given
"for exactly the time that it was down", and that line is logged just after the port opens. The scheduler's clock had been
moved and put back, but 596 submissions after the restart show it within 3 ms of the clients'. Nothing was accepted
between the cut and the logged time, and the same 149 refusals are judged. The earlier end also starts promise 4's 60 s sooner.

**The worst recovery fell from 38.7 to 28.6 s, which is no gain.** That figure counts only graphs submitted before a
fault's end. One was submitted 0.07 s after the logged time, and took 38.9 s among 24 graphs on six slots. It dropped
out of the figure, though promise 4 still judges it. The 28.6 s is only a lower bound: it is the whole calm before the
scheduler's machine vanished, and that graph was still finishing tasks when it was lost. So the documents now give 39 s.
