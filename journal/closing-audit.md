# The closing audit

Every promise in the design, the README and `docs/`, beside its evidence, by a tester who had
written none of the system. All runs were on one shared 32-core machine.

## What the first full chaos run found

It ran for 30 minutes on f78318f, with 689 faults and 31,908 submissions, and **failed**. No answer
was wrong and nothing was stuck, but two rules were broken. The checker was not changed.

**A stale report swayed a decision, 3 times in about 3,600.** The gate dropped each one. But the
scheduler records consecutive `Finished` reports as one batch, and any other report ended the batch
*before* it met the gate. Two half batches leave other estimates and another order of workers than
one whole, so the step gave its tasks out differently. Either decision was a good one, but the
promise is that nothing changes. The simulator's comparison of the state before and after each stale
message had not seen it, since the message itself did change nothing. A stale `Finished` had the same
flaw, which the run did not hit. Since 35fc64d neither divides nor reorders a batch. All 12 cases in
`tests/scheduler/test_stale_in_a_batch.py` failed before that.

**An `at_most_once` task was blamed for a kill from outside, once.** Its graph had to fail. But the
error said that the task "crashed its process", which for any other task takes three tries to
establish. Since f74e048 it says that something killed the process. Only the words changed. A
detached job that is collected by another client still gets the old ones.

A run with seed 2 on 91a30d1 was stopped after 8 minutes, since it had the same flaws, and seed 1 was
run again on the mended code. [Another entry](runs-under-faults.md) has the figures.

## Two tries of what chaos leaves out

Each was 150 s on 91a30d1: five workers of 250 MB, two analysts, TLS, values over sockets, logs limited
to 3 MB and shipped, and random bytes sent to the scheduler's port and every worker's throughout.
Every call and outcome was recorded, and tasks noted each of their own starts in a file. The driver
was written for the occasion and is not kept.

| | Faults | Calls | Outcome |
|---|---|---|---|
| *Gentle* | 14 workers drained; 19 freezes and link outages of 1 to 9 s; 3 scheduler freezes; 4,558 bursts of garbage | 934 | All as promised. **None of 35,364 starts was a repeat**, other than retries that were asked for |
| *Harsh* | 28 workers killed and 10 drained; 15 spells of a limit on a worker's file sizes; 4,404 bursts of garbage | 1,117 | All as promised, with 1,700 tasks recomputed. The last call ended 4.3 s after the faults |

## The promises

*Chaos* is the checker's rule for it. A file's name means that its assertions were read, unless it is
marked †: those were matched to the promise by the tests' names alone.

| Promise | Evidence | Verdict |
|---|---|---|
| 1. The serial answer, or an error naming the task | Chaos: 27,540 answers, 17,131 across a fault | Holds |
| 2. A missing input is never a task's failure | Chaos; `test_unruly_tasks.py` | **One misleading error; mended** |
| 3. A stale message changes nothing | Chaos; the simulator. Only 20 reports in the run were of a living graph's superseded assignment | **Broken in the letter; mended** |
| 4. No idle slot, and graphs end within 60 s | Chaos: longest gap 0.10 s, worst recovery 21.4 s | Holds, within its stated limits |
| ... the longest wait is the lease, 15 s | The storm measured 16.2 s | **Corrected** to 17 s |
| 5. Refusal within 5 s; graphs lost, never wrong | Chaos: 531 refusals, the slowest 4.1 s; `test_client_faults.py` | Holds; **qualified**, as Dask optimises first |
| Random values never mix; sets succeed; mutation is private | Chaos; `test_races.py` | Holds |
| A value that changes more than eight times fails its graph | Had no test on real processes | Holds; **test added** |
| A write that returned `None` is not repeated | Had only a scenario. Harsh: 81 graphs | Holds; **test added** |
| Tokens grow; no start on an expired lease; `at_most_once` | Chaos: 49,659 writes; `test_side_effects.py` | Holds |
| A cancelled run is stopped; a held GIL is no death; a crash is blamed on one task | Chaos; `test_unruly_tasks.py` | Holds |
| A drain or a short outage repeats no work | Gentle; `test_lost_workers.py`, `test_bad_links.py` | Holds; the tutorial **now says** only within the grace |
| Partitions, one-way too, and unreachable holders | Chaos; `test_partitions.py` | Holds |
| A frozen scheduler costs no worker or value | Chaos; `test_lost_scheduler.py` | Holds |
| Clock jumps change nothing | `test_lost_scheduler.py` | Holds; not tried under load |
| Garbage and nonsense close one connection | Both tries; `test_fuzzing.py` | Holds |
| `retries=` is honoured, and faults use none | Both tries: 708 graphs; `test_client_errors.py` | Holds |
| A bad graph gives `GraphError` and runs nothing | Both tries: 215 graphs | Holds |
| Detached jobs outlive their client, and are their owner's alone | Both tries: 120 jobs; `test_client_processes.py` | Holds |
| Data beyond memory spills; a task beyond the limit is named | Both tries: 40 graphs of 1 GB, and 21 greedy tasks; `test_memory_pressure.py` | Holds |
| A full spill disk or log disk is survived or reported | Harsh; `test_memory_pressure.py`, `test_cli_logs.py` | Holds; simulated by size limits and `/dev/full` |
| Revocation takes about a second | Harsh: 16 times, at most 1.0 s; `test_cli_security.py` | Holds |
| Roles, strangers, TLS 1.3, no secret in a log | `test_cli_security.py`, `test_handshake.py`†, `test_http.py`† | Holds |
| Logs replay, keep to their limit and are shipped | Chaos: 967 logs. Both tries: pruned and shipped logs replayed, none over its limit | Holds |
| Logs hold keys, and no arguments or values | Tried: a marked argument, result, print and exception were in no log | Holds |
| The scheduler and workers unpickle nothing | Their imports, read | Holds; "never sees a value" **corrected**, as it relays |
| Nothing is left behind, even by a killed owner | Chaos; `test_client_processes.py` | Holds |
| A death costs at most 3 reports a peer | [The storm](storm.md): 1 or 2 | One run of each; not repeated here |
| 50,000 messages a second, and no stall over 100 ms | [The storm](storm.md) | Missed in part, as it says; no page promises it |
| The interface, the README's example and the tutorial | `test_client_processes.py`, `test_readme.py`†, `test_tutorial.py`† | Holds |
| Port ranges; `drain` by address or host; SIGINT stops a worker at once | Tried | Holds |
| Layers, pure cores, no `distributed` | The import contracts in `pyproject.toml` | Enforced |
| Unsafe writes are refused; Dask's suites | `test_compat_writes.py`†, [the journal](dask-compatibility.md) | Not repeated here |
| TLS's cost, snapshot pauses, the dashboard's 1.5% | Match the journal and the code | Not measured again |
| Slurm, Docker, Kubernetes, systemd | `docs/deploying.md` says how little of each was run | Not repeated here |

Every test and scenario that `docs/guarantees.md` names exists.

## One setting had two defaults

`--checkpoint-seconds` was 1 for `tidegraph scheduler` and `tidegraph up`, and 0.5 for `LocalCluster`.
[Recovery](recovery.md) was measured with 0.5, and chaos ran with 1. So a shared cluster checkpointed
about half as often as those measurements did. The command line now has 0.5 too. The
two full chaos runs and the runs on real machines predate that.

## Afterwards

Seed 1 passed on f74e048, with 710 faults in 30 minutes. Seed 2, stopped after 8 minutes on older
code, broke no promise; the checker objected only that its history stops early. Dispatch then changed
for crowds of graphs, and seed 3 passed on that code, with 376 faults in 15 minutes. The claims in
`docs/performance.md` and `docs/machines.md` were written after this audit, which did not cover them.

## The second audit

Another tester, who had also written none of it, checked what changed between b4250a0 and 3a4ac5b.
The machine was shared, at a load of 20 to 85. **Chaos passed at its first try**, on seed 48213: 30
minutes, 700 faults, 23,667 answers and 992 logs. The change to the core in b08134e came after these
runs, and was only read.

### Large graphs under faults

Three analysts submitted stencils, shuffles and random graphs of 100,000 tasks to eight workers, with
TLS and values over sockets, while a fourth sent small graphs. Each large one had 300 writes that
returned `None`. Some were persisted and read three times, and some had a task planted to fail. About
half had 6 or 40 random tasks, whose draws were also outputs, so that a serial run with those draws
could be compared with the answer and with each write's last run. With rollback taken out of the core,
this check rejected 11 answers of 31. The driver was written for the occasion and is not kept.

Workers were killed singly and in threes, drained, frozen for less and more than the lease, and had
their ports stalled or cut. In the two with slower tasks, the scheduler's files also could not grow
for 12 s at a time.

| Run | Lease, s | Faults | Graphs | Median answer, s | Backups promoted | Values lapsed | Mismatches | Last call's end after the faults, s |
|---|---|---|---|---|---|---|---|---|
| Drains, short freezes and bad ports only | 15 | 45 | 12 | 29 | 124,034 | 0 | 0 | 29 |
| Mostly instant tasks | 6 | 100 | 75 | 6 | 196,263 | 165,059 | 89 | 41 |
| Slower tasks | 5 | 68 | 39 | 21 | 354,643 | 144,530 | 120 | 29 |
| Slower tasks, a fault every 3 s | 15 | 155 | 4 | 507 | 543,054 | 506,454 | 252 | 39 |

None of the 111 answers or 58 later reads was wrong. All 396 logs passed chaos's own examination: they
replayed without a gap, no stale report changed a decision, no worker was given up without cause, and
none kept a value at the end.

**The last run made little headway while the faults lasted.** A worker lived for about half a minute,
one was usually silent, and a deep grid often lost most of its progress. That breaks no promise, but
backups do not make every rate of deaths survivable, and the guarantees now say so.

**The check itself objected six times in the run of instant tasks, which came first.**
It had expected the error for a changed
persisted value to name the random task. Each named a persisted output with a random task behind it,
as rebuilding those graphs confirmed. The promise allows that, so the later runs accepted exactly
this case, which came twice more. But the advice to "make it deterministic" was aimed at an innocent
task, and has been reworded.

### What is new or was touched

| Promise | Evidence | Verdict |
|---|---|---|
| Backups and lapsing change no answer and leak nothing | The runs above; their three seeded bugs were caught | Holds; the architecture **now says** when no backup is made |
| A drain repeats no work, with backups too | 30 drains, and none of 1.2 million tasks recomputed | Holds |
| A write that returned `None` is not repeated | Of 16,800 in graphs without random tasks, one was, whose worker had a fault as it ran | Holds |
| Bands | 83 graphs were cut into bands, among the runs above | Right answers; the saving in peers was not measured again |
| A slow small fetch also asks the relay | Stalled ports in every run; `test_hedging.py`† | Right answers; no bad links between real machines here |
| A full spool or log disk costs memory | 12 spells under load, with no failed graph and no gap; the tests at the bounds | Holds; simulated by size limits |
| A firewall's refusal is no death, and a kill is noticed at once | `test_partitions.py`, run with real rules; seven wrong probes were each caught | Holds, within its stated limits |
| A large graph compiles to what `dask.get` computes | See below | Holds |
| A job that has let go of its keys still names them | 18 planted failures; every key and input compared, before and after packing | Holds |
| Tasks import files as they are on disk | 21 edits, moves and shipments on a live cluster | **Broken in two ways; [mended](executors.md)** |
| A death costs at most 3 reports a peer | A storm of 8 peers: 1 each | Holds on one machine; hedges are not counted as reports |
| A snapshot pauses 5 ms a gigabyte; 70 bytes a task | Match [the journal](stalls.md) and the columns | Not measured again |

**The compiler** was compared with `dask.get` on generated graphs, by each result's types as well as its
values. They had references that equal a key without being it (`1`, `1.0`, `True`), keys and literals with
equal hashes, nested containers, aliases, tuples among `Task` objects, cycles and missing keys. Of 120
graphs of 40,000 tasks, 72 gave the same answers and 48 were rightly refused. With the thresholds lowered,
19,037 small graphs sent 855,000 blocks down the new path: 11,314 were the same, 7,698 were rightly
refused, and Dask itself raised on 25.

## The third audit

A third tester, who had written none of it, repeated the audit on 4b03d63. The machine was shared, at a
load of 30 to 80. **Chaos passed at its first try**, on seed 77413: 30 minutes, 694 faults, 20,417
answers and 823 logs. Its worst recovery was 33.4 s, against about 22 s in earlier runs, for the same
17.4 s of compute; the cause was not looked for. Two changes to the core, 6e3db4d and a98c338, came after
it began. Both were read, and the first was in the second run below.

**One bug, since mended.** From b08134e a complaint counted for nothing if the scheduler had stalled at
any time since the task was assigned. Against a holder that answers pings but never a fetch, an assignment
comes to last 120 s. In the simulator, a stall of 2.2 s every 100 s or less then blocked the reader for
all 1,500 s of stalls, and for 148 to 465 s more. Before, it had been freed after about 155 s. With a98c338
it is freed after 155 to 276 s if the stalls are 5 s or more apart. Stalls a second apart still block it.
The tester proposed that change, and so is not independent of it.

Reading the changes to assigning and dispatch showed no hang. Nor did 30 million simulated transitions
with the thresholds lowered, so that most runs count as crowds and put repairs off.

### Eight large graphs at once

The second audit's driver ran with eight analysts instead of three, and a lease of 6 s. It gained freezes of
the scheduler, of up to 9 s, with two workers' ports cut meanwhile. The second run had instant tasks, to
reach the path for crowds, and half its analysts only persisted random values.

| Commit | Minutes | Faults | Graphs | Six or more open | Answers | Later reads | Repairs put off | Mismatches | Last call's end after the faults, s |
|---|---|---|---|---|---|---|---|---|---|
| 4b03d63 | 10 | 71 | 42 | 99% of the time | 38 | 16 | 212,784 | 231 | 58 |
| 6e3db4d | 4.5 | 39 | 56 | 69% | 51 | 41 | 74,961 | 368 | 50 |

| Promise | What the records show |
|---|---|
| 1 | No answer, later read or last write was wrong, nor any of 1,408 small graphs. Eight planted failures were named |
| 2 | The only other errors of tasks were 10 for persisted values, and [each had really changed](changed-checks.md#the-second-audits-own-rule-for-changed-values) |
| 3 | All 119 logs passed chaos's own examination: they replayed, none of 3,501 stale reports or results changed a decision, no worker was given up without cause, and none kept a value |
| 4 | Every call ended. Sampled twice a second, no worker idled beside ready tasks after the faults, or for over 1.1 s during them |
| 5 | Seven submissions were refused, each within 5 s of the start of a freeze. The scheduler was never restarted |
| Writes | None of 10,500 in graphs without random tasks was repeated |

### The documents

The tables in `docs/machines.md` match `machines.json`, and the throughput and real-data figures in
`docs/performance.md` match their files. Its other figures have no file, and were not measured again. The
survey of machines and the night were not checked. Every test and scenario that the guarantees name exists.

| Claim | Evidence | Now |
|---|---|---|
| The longest single wait is 17 s | A fetch backs off to 60 s, and writing off a mute holder took 154 s | Stated as a limit of promise 4 |
| Recomputing starts within 60 ms | 97 ms on real machines | Both given |
| The storm was right on 800 workers | It had 301 | Corrected |
| The older run with faults on 291 machines | One machine never rejoined | Said |
| 800 workers are 93% busy | On one machine; 74% on 100 | The README gives both |
| Up to 3.8 times Dask on real data | One run, of an earlier commit | Said |
| Up to 5,000 slots of 100 ms | 290 real ones took 79% of the core | Said |
| Values pass through the scheduler only when workers are cut off | Slow small fetches do too | Corrected |

**Not explained.** `late-replies` spent about 70 s on its last 150 tasks. Its links stay up to 10 s late
throughout, so its failures never stop and promise 4 does not apply. But nobody has shown that to be the cause.
(It was: see [late workers](late-workers.md).)

## Chaos on 6e3db4d

A fourth tester, who had written none of it, ran chaos once on 6e3db4d. The machine was shared, at a load
of about 90. **It failed**, on seed 33405: 30 minutes, 665 faults, 20,017 answers and 827 logs. One graph broke
promise 4, by ending 72 s after the last fault, with the right answer. Every other check passed. The tester
did not run it again.

**Fair sharing starved the graph**, as a replay of the scheduler's log shows. It was a `dask.array` graph of
280 tasks, and had finished 240 when every worker was killed. Its first 68 reruns, on new executors, reported
37 s of slot time, where the whole graph needs about 1 s. That was presumably the first import of
`dask.array` on a loaded machine. Billing it put the graph's clock 33 s ahead of its user's other graphs.
About 50 of those were open at any time, and their clocks advanced by under 0.6 s a second. So from 4 s after
the fault until 68 s it was assigned nothing, though 87 of its tasks were ready. Then it finished within 4 s.

Nothing bounds such a debt, so a graph waits for about as long as it takes each of its rivals to use as much.
The load made the debt large, but the promise makes no exception for that. The graph had no bands, and 6e3db4d
did not touch fair sharing.

Reading 6e3db4d showed no way to a wrong answer or a hang, but no test covers the end of bands. And a worker
that is silent or full when a graph is cut gets no band, nor does its return end them, which can cost speed.
The change's effect on speed was [measured on real machines](real-machines.md#after-bands-were-made-to-end).

## What followed the last two failures

Both were mended in 4c84617. Seed 33405 was then run once more, on that code, on a heavily loaded machine, and passed.

* **Starvation by debt** (chaos, seed 33405). A graph with ready tasks and no run for 10 s is brought back
  to the front of its user's graphs. Capping every debt was rejected by reasoning: a graph of long
  tasks would be forgiven while it held slots, and take the cluster. Debts between users stand for the
  same reason, and have [a remedy of their own](debts.md).
* **An idle slot** (the soak, seed 200159, 900 million transitions in). A worker hands back a run that
  has waited half a second for memory beside an idle slot, unless something is being fetched. A steady
  trickle of replicas kept resetting that clock, for 4 s. Only fetches of a staged run's inputs count now.

## The fourth audit

Another tester, who had written none of it, repeated the audit on 4ff5008. The machine was shared, at a load
of 20 to 80. **Chaos passed twice, each at its first try**: seed 40417 with 701 faults, and seed 40961 with 666
and `TIDEGRAPH_DIRECT_CONNECTIONS=0`. In the second, the switchboard held 99% of the sockets that were sampled.

**One bug, since mended.** Among 16 users on four slots, four had run one long task each, of 15 to 60 s. Every
worker was then killed and replaced. The deepest debtor's graph of 2 s ended **168 s after that fault**, in both of
two runs, since lesser debtors always took the [relief](debts.md) first. On a3b210d it took 18 s. The tester
proposed that change, and so is not independent of it. Chaos was then run once on a3b210d, and passed: seed 41777,
with 730 faults.

### Large graphs through the switchboard

The second audit's driver ran with TLS and every connection through the switchboard. Three users sent graphs of
100,000 tasks, and a fourth sent small ones and `at_most_once` tasks. The switchboard was killed or frozen, and the
scheduler was frozen, with and without it, or restarted. Graphs without an answer were refused, lost with
the scheduler, or failed as below. The driver is not kept.

| Commit | Slots | Workers were also | Faults | Large graphs | Answers | Later reads | Last call's end after the faults, s |
|---|---|---|---|---|---|---|---|
| 4ff5008 | 8 | briefly frozen | 37 | 128 | 91 | 38 | 33 |
| 4ff5008 | 152 | killed, drained and frozen | 47 | 109 | 80 | 32 | 42 |
| a3b210d | 152 | the same | 38 | 85 | 56 | 21 | 22 |

| Promise | What the records show |
|---|---|
| 1 | No answer, later read or last write was wrong. Every planted failure that ran was named |
| 2 | The only other errors of tasks were for persisted values that had really changed, and `at_most_once` tasks around a lost worker |
| 3 | Every log replayed, no stale report changed a decision, and no worker kept a value |
| 4 | Every call ended, and no worker was seen idle beside ready tasks for over 0.6 s |
| 5 | Nothing was accepted while the scheduler was down, and small graphs were refused within 4.1 s. Only restarts lost graphs |
| Writes | None was repeated in a graph without random tasks, and no `at_most_once` task started twice |
| Losing the switchboard costs no work | In the first run it was lost 10 times. No worker was given up, and no write repeated |

### What is new, or was in no earlier list

| Promise | Evidence | Verdict |
|---|---|---|
| A kill is noticed at once, and no living worker is given up | 136 encrypted workers under load. 60 kills were noticed within 0.7 s, also just after joining or as the switchboard died; four took 5.6 s while it hung | Holds; **qualified** |
| The scheduler's stalls count against nobody | A hung switchboard's 6 s do count: a worker frozen for 13 s just before was given up. Submissions are refused meanwhile | **Stated as a limit** |
| The relay, detached jobs, revocation and garbage, through the switchboard | One try each, the first two across its death | Holds |
| The switchboard ends with its scheduler | A `LocalCluster` of 70 whose owner was killed left no process | Holds |
| Fair shares, by weight | Three mixes of tasks of 0.1 to 15 s, with a kill a minute. After four minutes, every share was within 3 points | Holds |
| Quick tasks kept together leave no slot idle | Twelve graphs of quick and then slow tasks, on 128 slots. All slots were at work within 0.6 s | Holds. A fan-in took a fifth longer than on 4c84617, in two runs |
| Ctrl-C cancels; large graphs queue; detached jobs expire; the order of settings; the dashboard's token | Their tests, run again | Holds |

### The documents

The latest runs in `docs/machines.md` match `machines.json`, and the two finished nights match their output. The
survey of 297 machines could not be checked, since its readings were not kept. Nor could the night of 8fbb888, or
the switchboard's figures from one machine.

| Claim | Evidence | Now |
|---|---|---|
| Without the switchboard, at most 141 workers join a second | Another run reached 194 | Both given |
| 800 workers ran 15,000 tasks a second | 14,300 between the start and the tail | Corrected |
| The last machines were a quarter faster | Known only from a stencil, on later code | Said |
| One night's scheduler took 10.5 GB | 10,514 MiB, which is 11.0 GB | Corrected |
| A night's tail comes of checkpoints that have aged out | The journal calls that untested | Said |
| The survey timed round trips | It timed connecting | Corrected |

## The fifth audit

Another tester, who had written none of it, checked [late workers](late-workers.md) and the
[counted `Beat`](streams.md#a-last-frame-that-never-arrives) on 31c8f57. The machine was shared, at a load of 25 to 70.
**Chaos passed at its first try**, on seed 50519, with 694 faults.

**One bug, since mended.** If a client's last frame from the scheduler was lost, and its next `Beat` was cut short,
it waited for ever, which breaks promise 4. It was found by reading, and shown on real processes: no answer in 75 s,
against 2.4 s on df89011. Neither chaos nor the load below hit it. The tester proposed that change, and so is not
independent of it. Chaos was then run once on df89011, through the switchboard, and passed: seed 52361, with 716 faults.
To make room for it, seed 51287 on 31c8f57 was stopped after 10 minutes. The checker objected only that its history
stops early. This audit covers no code later than df89011.

### Late and damaged links

Twelve clients and six workers each had a proxy. For 25 to 45 s at a time, links were up to 10 s late, or dropped and
shortened chunks, or both, and workers were killed. Then the faults stopped, and no client began another graph until every
call had ended and every graph was released. Large graphs had 100,000 tasks. The driver is not kept.

| Commit | Faults | Chunks damaged | Calms | Large graphs | Answers | Later reads | Small answers | Last call's end after the faults, s |
|---|---|---|---|---|---|---|---|---|
| 31c8f57 | 517 | 1,191 | 12 | 60 | 48 | 24 | 4,608 | 5.2 |
| df89011 | 474 | 1,293 | 11 | 62 | 48 | 24 | 3,950 | 6.4 |
| df89011, with TLS and the switchboard | 477 | 919 | 11 | 50 | 37 | 11 | 3,869 | 8.4 |

| Promise | What the records show |
|---|---|
| 1 | No answer, later read or last write was wrong. Every planted failure that ran was named |
| 2 | The only other errors of tasks were for 5 persisted values that had really changed, and 11 `at_most_once` tasks around a kill |
| 3 | All 153 logs replayed, no stale report changed a decision, and no worker kept a value |
| 4 | In every calm, all calls ended and all graphs were released. During faults, prompt workers were seen idle beside ready tasks for up to 3 s, and late ones for longer, as intended |
| 5 | The scheduler never failed. Clients on bad links were refused within 4.1 s, and eight graphs were lost with a connection that stayed broken for a lease. The guarantees **now say** so |
| Writes | Of 20,700 in graphs without random tasks, four were repeated, each around its worker's death. None of 4,673 `at_most_once` tasks started twice |

A scheduler frozen for 25 s drew five writes from each dialer, and a client held the GIL for 22 s during an upload.
Neither closed a connection, with or without TLS. Two things cost time but break no promise:

- With TLS, one shortened record cost a worker its lease. The scheduler waits for the rest, and the worker hears pings,
  so it does not dial again. The right answer took 17 s.
- A damaged handshake can take 10 s to time out. Two submissions were so refused 6.5 s after the faults had stopped.

### The tests and the documents

No existing fault test changed. The tests of the last frame fail when any of the fix's three parts is removed, and
the one added with df89011 fails without it. The test of passing over fails if a late worker is used, or never
forgiven. The test of a death with reports under way does not assert that its victim had finished a task, but in
five runs of six it had started another.

The tables and the counts of runs in both journals match their outputs, and the review's four cases gave the same
times again. Three sentences were corrected: not all 13,769 workloads had lags, "about 2 tasks" was 2 to 16, and
workers were not wholly "safe". The timings of `late-replies` have no file, and the runs on real machines were not checked.

## After the last fix: d0ee03c

Checked by a tester who had not written it. No bug was found, and no test changed. Chaos was run once, and passed: seed 60613,
with 673 faults. Its cluster is too small to be sure of reaching the changed code. So graphs of 100,000 instant tasks also ran with TLS, while
workers were killed, drained and frozen, and the scheduler was frozen and restarted. Each run's last fault killed two workers
and froze a third for good. The driver is not kept.

| Slots | Large graphs at once | Faults | Large graphs | Answers | Fills from every queue | Last open call's end after the faults, s |
|---|---|---|---|---|---|---|
| 160 | 3 | 35 | 96 | 81 | 34,217 | 17 |
| 6 | 9 | 21 | 113 | 94 | 20,099 | 29 |
| 160, loaded for long afterwards | 3 | 17 | 75 | 56 | 23,508 | 18 |

| Promise | What the records show |
|---|---|
| 1 | No answer, later read or last write was wrong. Every planted failure that ran was named |
| 2 | The only other errors of tasks were for 10 persisted values that had really changed, and 5 `at_most_once` tasks around a kill |
| 3 | All 158 logs replayed, no stale report changed a decision, and no worker kept a value |
| 4 | Every call ended. From 60 s after the third run's faults, for 75 s, `status` never showed a worker without work beside ready tasks. During faults it did, for up to 2.6 s |
| 5 | No small graph was accepted while the scheduler was down, and they were refused within 4.1 s. Only restarts lost graphs |
| The fix changes no decision | The core from before it replayed all 112,084 of the schedulers' steps with the same instructions. It looked through every queue 135,249 times, against 77,824 |

The same tester checked [the corrected time of an outage](changed-checks.md#the-time-at-which-a-scheduler-came-back).
