# The closing check

An independent tester, a model that wrote none of the product, listed the promises and checked them against records of real clusters. The latest result is [on 9924baf3](#on-9924baf3).

## How

Each cluster has a scheduler, four or five workers and up to five analysts' processes, each in a network namespace of its own, on one machine.
Clients record every call and its outcome, and tasks record their runs. Meanwhile workers, executors, clients and the scheduler are killed, paused, cut off, slowed and drained, up to three at once.
Afterwards new clients read every file, dataset and detached job again. Answers are compared with NumPy's or a serial run's.
The checker shares no rules with `chaos/`, and rejects each of 17 kinds of damage that were planted in a record. Its scripts are not in the repository.

All runs shared six cores, so their times say little about a real cluster.

## The promises

The counts are of comparisons or operations judged on cdcd0113: ten clusters, 2,053 operations and 334 faults.

| Promise | Judged | Verdict |
|---|---|---|
| 1. The serial answer, with no two draws of a random value mixed | 1,251 | Kept |
| 2. No failure without a documented cause | 2,031 | Broken once, loudly (F3) |
| 3. Stale messages change nothing, and logs replay | 1,562 | Kept |
| 4. Nothing stays stuck | 2,053 | Kept here, within 38 s of the last fault. Broken in later runs (F6 to F8), of which F6 is still open |
| 5. A refusal comes within 5 s, and nothing of it runs | 18 | Kept |
| Detached jobs outlive clients and schedulers | 90 | Kept, after F1 |
| `at_most_once` starts nothing twice | 994 | Kept |
| No two runs share a fencing token | 1,251 | Kept |
| Dask's writers write what a serial run would, in the order of their calls | 224 | Kept |
| A failed append to Zarr is undone, or mended by the next | 202 | Kept |
| Written files last | 814 | Kept |
| A half-written file is never taken for a result | 512 | Kept, after F2. Other loops broke it (F5) |
| Retries and `keep_going` | 457 | Kept |
| Datasets outlive their clients, and only their readers see them | 507 | Kept. Unseeded ones were lost, loudly, after several deaths |
| Own environments; several cores; warm starts | 55; 27; 27 | Kept |
| `recreate_error_locally` and forwarded logs | 38 | Kept, but for F4 |
| Absent clients carry on | 36 | Kept |
| Cancellation, timeouts and resources | 65 | Kept |
| Drains and short cuts repeat no work | 3,239 | Kept |
| Jobs wait for room | 16 | Kept here, broken later (F7), and kept after its fix |

Two shorter runs, of twelve clusters each, followed: 918 operations and 238 faults on 189c35f9, and 940 and 221 on 2a9e4cf7. Neither had a wrong answer, and both met F3 and F7.
They also showed that nothing starts on an expired lease, that a retry redoes only what is missing, and (the second) that no update in place is applied twice.
The checker allows 75 s after the last fault. F7 aside, the worst was 66 s, at idle priority, and otherwise 38 s.

Separate scenes on ea7d7474 found weights of 2:1:1 within 0.6 slot through a death and a restart, and a cap respected. A user's 120 small jobs had 8.0 slots beside another's 7.9.
Seven reductions of anomalies, six of them with branches, were right to the last bit.

Not tried: remote storage and databases, Icechunk, rasters, rolling upgrades of workers, NFS, and more than one machine. Confinement and power cuts were left to `make chaos`.

The checker was wrong twice. It compared the text of a NumPy integer with a number, and it knew two documented errors only by other words. The table is after those corrections.
Under faults so frequent, its excuse for a lost unseeded dataset, two deaths since publishing, is nearly always met. So a separate run killed seven workers 6 s apart, with a restart between, and the dataset was unchanged.

## Findings

| | What happened | State |
|---|---|---|
| F1 | A detached job with nothing to run could not be collected | Mended, and checked |
| F2 | **Wrong data.** A rerun skipped a half-written Zarr array at a store's root | Mended. All 27 ways of writing are now rewritten or raise |
| F3 | The retry of a failed append was refused, as if another had written | Fixed since, as T90. It came four times, once after its first fix |
| F4 | `recreate_error_locally` raised once a rechunk's output was lost | Mended in part. It still came twice behind two rechunks, probably at the documented limit of 2,000 tasks |
| F5 | **Wrong data.** As F2, if the task made the folder first, added a variable at a time, or only set attributes in its rerun | Mended. Any write of a chunk still counts as finishing, as the guarantees say |
| F6 | Crowded chaos runs miss promise 4 | Open, as K15. The worst case, reading 3,000 futures singly, is mended |
| F7 | Twelve jobs that overfill a cluster nearly stop. Three or four of four workers were full and idle, for 40 s or more, since the jobs that make way first hold almost nothing. One job failed for want of room | It came in two runs of three up to 2a9e4cf7. Not seen [since its fix](#after-the-last-fixes) |
| F8 | A large rechunk stopped at its workers' even parts while its user had other work, if it was pinned or a worker was taken by long tasks. On e273d4d it takes 5 to 13 s | It came in four tries of four on 00412b55. Mended, and [checked](#after-the-last-fixes) |

## After the last fixes

A second independent tester, also a model, repeated the shorter check on 588a45bd, once, with a new seed. It passed: twelve clusters on eight cores, 1,089 operations and 231 faults, with no wrong answer and no lost file.
The slowest operation ended 45 s after the last fault. The checker caught all 17 kinds of planted damage, the 46 loops over half-written files were safe, and five upgrades from e273d4d were whole or refused untouched.
Among the loud failures that the checker excuses, `recreate_error_locally` was refused in 3 calls of 13 (F4), and five reads found an unseeded dataset lost. F3 did not come, and is still open.

**F7.** All 21 jobs that overfill the cluster were right, and that run ended 43 s after its last fault. With another seed and less load, all 27 were, and it ended after 3 s. Two clean runs are modest evidence against a fault that came in two of three.

**F8.** Seconds for a rechunk of 480 MB. The first try shared its cores with six other clusters, at a load of 70 to 80. One case missed the scene's limit of 60 s, having taken 55 s even with no other job, so both were run again on free cores.

| Case | Cores | Alone | Beside its user's other work | The same, with priority |
|---|---|---|---|---|
| A worker taken by long tasks | Shared | 48.9 | 43.2 | 31.1 |
| Pinned | Shared | 54.8 | **310 of 320 tasks at 60 s** | 22.9 |
| A worker taken by long tasks | Free | 5.1 | 14.3 | 11.1 |
| Pinned | Free | 2.2 | 10.3 | 9.1 |

**Exchanges.** Two users ran three at a time: rechunks of up to 1.2 GB and shuffles of up to 0.3 GB, in chunks of 0.3 to 4 MB. Digests of every chunk or row were compared with NumPy's and pandas's.
Two workers of eight slots and 2 GB spilled 9.4 GB, through three kills of a worker and three of an executor. Five jobs were cancelled midway, and the other twelve were right.
The worker that lived throughout had up to 1,072 MB of segments and 399 mappings of them. Afterwards no worker had a segment, mapping or spilled byte. Its own heap went from 26 MB to 129 MB, with a peak of 142 MB. So short a run cannot exclude a slow leak there.
Two more runs, of one seed, had three workers of four slots that share memory, and each had a kill, a pause and two restarts of the scheduler. They had 25 jobs cancelled, and the other 37 right.
The first was sampled the moment it ended, with six fetches in flight and 63 segments that held under 1 MB for each worker. The second waited, and within a second had none of either.

**Reading** the source's changes since 00412b55 found no way to a wrong answer, loss, leak or hang. Two limits:

- A worker's link to itself can now have four transfers, but `Link.transfer` names only one. `on_peers_silent` would mishandle that, and is safe because the scheduler never names a worker to itself as silent.
- A jam needs 32 machines, so its rules were read and not run. While one lasts, no worker is newly found unsteady, and failed tries of links are ignored, with no bound in time.

## Before the final check

A third independent tester, also a model, tried the changes after c0f9acb7 on real processes, and compared what went wrong with that commit.

| | What happened | State |
|---|---|---|
| F9 | **Half files, with no error.** A user's reader was rerun for free after it missed a mount. The rerun skipped an output that the first run had begun, or appended twice. Two guards that judged the task's code each missed some cases | The free rerun was taken out. The worker is set aside, and without retries the graph fails |
| F10 | With concealed fences, graphs that wrote unlike CSV names in one folder waited for each other: 7 s, against 0.25 s | Mended, and checked |
| F11 | Workers that ran as root left a hidden folder after each write, which the analyst could not remove | Mended, and checked with four arrangements of accounts |
| F12 | A copy of a store kept its fence's attributes, and held up another cluster's write for 31 s | Mended on one machine. The attributes are still copied |
| F13 | CI's chaos run failed once in two on fcd779cf, with every answer right. A worker idled for 2.2 s, where 2 s is allowed. By the logs, the scheduler's orders waited behind its syncs, while another program wrote gigabytes to that disk | Open, as H73: a slow state disk idles the whole cluster. CI now runs that stage after the jobs that write much |
| F14 | With one transfer allowed at a time, the simulator's seed 134 idles a slot while a task waits elsewhere. No fetch is pending. The scheduler takes that slot for busy, probably for a finished run in a unit whose other run is long | Its cause is mended, and [checked](#after-the-long-soaks-fixes) |

These held:

- 34 writers of Zarr, CSV and Parquet were frozen as their fence appeared, cancelled, and woken after a newer write. None changed anything, or left a folder or attribute.
- A worker that spilled at 4 MB/s was set aside. Rechunks were right, also through a death, unseeded data was unchanged, and it served once it alone was left.
- Rechunks and small graphs were right on 38 workers, through deaths and pauses. So were 24 exchanges with chunks of up to 40 MB, beside 23 cancelled ones, and no segment was left.
- A task that raises with its output unclosed, and skips what exists, leaves the same half file after `retries=1` as after a plain loop's retry. Inside `with`, the file is written afresh.

## The final check

That tester ran the shorter check once, with a new seed, on 507c7265 before its imports were sorted. It had thirteen clusters on twelve cores, 1,252 operations and 237 faults.
The checker passed it, with no wrong answer and no lost file, and caught all 17 kinds of planted damage. The last five rows are new, and the last three come from separate scenes.

| Promise | Judged | Verdict |
|---|---|---|
| 1. The serial answer | 597 | Kept |
| 2. No failure without a documented cause | 1,239 | Kept here. See F15 |
| 3. Stale messages change nothing | 458 | Kept, and 190 logs replayed |
| 4. Nothing stays stuck | 1,252 | Kept, but the overfilled cluster took 83 s: see below |
| 5. A refusal is prompt, and nothing of it runs | 9 | Kept |
| Detached jobs; datasets; absent clients | 30; 115; 20 | Kept |
| `at_most_once`; fencing tokens; expired leases | 464; 751; 3 | Kept |
| Dask's writers; appends to Zarr; files last | 96; 58; 278 | Kept. F3 has been mended, and did not come |
| A half-written file is never taken for a result | 136, and 46 loops | Kept |
| Retries and `keep_going`; a retry redoes only what is missing | 209; 15 | Kept |
| Own environments; several cores; warm starts; debugging | 16; 4; 7; 10 | Kept, but for F4 |
| Cancellation, timeouts and resources | 21 | Kept |
| Drains and short cuts repeat no work | 1,102 | Kept |
| Jobs wait for room | 12 | Kept |
| What e273d4d stored opens whole, or is refused untouched | 5 | Kept |
| Beside a worker that lacks a mount, a user's reader is right with one retry, and right or loud with none. A path that nobody has is tried once | 294 | Kept. The 19 tasks that were written for F9 all fail loudly |
| A program sees no fence before or between its graph's writes | 30 | Kept. With twenty graphs in one folder, 16 hidden folders were in sight, which is T88 |
| A frozen writer changes nothing after a newer write | 168 | Kept. With revocation taken out, 76 of 93 were wrong, though no single CSV file was |
| A worker with a slow spill disk is set aside | 1 | Kept |
| Exchanges are right, and leave no segment | 70, beside 25 cancelled | Kept, through two restarts and two kills |

**The overfilled cluster.** Its twelve jobs ended one after another, the last 83 s after the last kill. In samples 8 s apart, one worker was full and idle for three, and then all had work until the last jobs. So this is not F7's standstill, but 60 s is not shown either.
The checker counts from the end of the faults' phase, which here came 22 s after that kill. So it saw 61 s, and allows 75 s. The earlier figures on this page were counted likewise. The other twelve clusters took 21 s at most.

**F8** stays mended: its four rechunks beside other work took 10 to 14 s.

**Loud failures that the checker excuses**, besides 17 refusals: six reads found an unseeded dataset lost, four users' readers without retries met the blind worker, and F4 came twice.
A changed value, an `at_most_once` task and an unfinished Zarr array each failed once.

| | Still open |
|---|---|
| F15 | `(da.from_zarr(PATH) + 1).to_zarr(...)` fails loudly on a worker that lacks the mount, which is not set aside. Given an open array, it goes elsewhere. Its error has the store's `repr` in the path, which is why no other worker found it. Mended afterwards, with a test |
| F16 | An error for a missing folder waits 15 s if a worker that is asked to look for it is frozen, or is killed meanwhile. [Mended afterwards](blind-workers.md#a-witness-that-is-lost), with a test |

Not tried, besides what the first check left out: mounts that disagree about extended attributes, and attacks between users, which are left to `make chaos`.

## After the long soak's fixes

An independent tester, a model, repeated the shorter check on ab31c78b, after [those fixes](the-long-soak.md), once, with a new seed. A run on 92266e65 was stopped halfway, unjudged, when the last fix came.
Thirteen clusters shared twelve cores with a soak, and had 1,196 operations and 254 faults. The checker passed it: no wrong answer in 611 comparisons, no lost file in 301, and no objection under any other promise that it records.
It replayed 191 logs and caught all 17 kinds of planted damage. The 46 loops over half-written files and the five upgrades passed. The separate scenes above were not repeated.

**Promise 4's 60 s is again not shown for the overfilled cluster.** Its last job ended, right, 83 s after the last kill, which the checker counts as 61 s. By that count the others took 22 s at most.

**Loud failures that the checker excuses:** 22 `SchedulerUnavailable`, seven missing files in the cluster with a blind worker, six `at_most_once` tasks, two lost unseeded datasets, a changed value and an unfinished file.

**The wrong input.** Reading found no other way for an input to change or go before its order is completed, and no program that trips the new assertion.
Later in a step, only values that have no source are written off, and a drain only changes which copy is the main one. With the fix taken out, seed 38863 trips the assertion.
In 168 simulated seeds on 92266e65, no input of 16,995 blank orders changed, and 2,723 orders of graphs with imports passed the assertion. The first 58 seeds were as clean on ab31c78b.

**F14's cause is mended.** Seeds 134 and 29918 pass, and both idle a slot if unreported runs are counted as before.
Seed 134 also passes with one transfer at a time, but that proves little: the other fixes had already moved it off that path.

| | Still open |
|---|---|
| F17 | The simulator's seed -919531 fails, as it does on 507c7265. A power cut loses an assignment, its worker is slow to return, and the harmless task starts elsewhere while it still runs there. That is by design, so the fault seems to be the check's: it excuses only the runs that it saw taken from a silent worker |

## After 0a7b5722

An independent tester, a model, tried only what had changed. The whole check of the promises was not repeated. F17's mended check is [judged with the others](changed-checks.md#verdicts-after-0a7b5722).

**Reports that wait.** Neither reading nor these runs found one lost, or a graph that starved.

| Run | Result |
|---|---|
| Twice, 18 graphs at a time on 132 real slots, with retries, unseeded values and 64 cancellations. The 21 faults were kills, drains, freezes and restarts | 218 answers, all right, the last 8 s after the last fault. Reports waited after 822 of 8,354 steps. Nothing was left, and the logs replayed |
| Chaos on a copy in which every report that may wait does, for 30 to 150 ms | Passed, with 355 submissions and 41 faults |
| 507 simulated seeds on such a copy, which is also called behind for a third of the time | No wrong answer, crash or stall. The simulator takes a report for recorded on arrival, so its audits were skipped while any waited, its check of stale messages was off, and the witness's objections were only counted. Thirteen wanted a changed value synced as it arrived. One seed stopped at a repeat of a run that had been cancelled while its report waited, as on a slow link |

No real scheduler fell behind, so only the simulator has tried that.

**Mounts.** Workers had their own mount namespaces, and reported their own kernels, and bind mounts as NFS. Real NFS and automounters were not tried.
These held: a folder of 11,000 long names, an effect just before a refused task, several cores, imports that hang or crash, pinned graphs, futures on the doubted worker, kills, drains, and all witnesses frozen for 8 s.

**Writers.** A save that lost its turn at a random moment went on writing in 10 tries of 40 before 25879569, and in none after.
The fix of T88 was [withdrawn](bug-t44-task-sees-the-fence.md) for F19 and F20, so **the known wrong answers are not empty.** It had also refused a `chmod -R` during a write, and tasks that log to the SQLite file that their graph fills.

**N72 and N88.** Of 600 randomly damaged histories, 593 went on recording, and none lost a job without the warning. Damage under a running scheduler was mended too.
A worker with 600 folders and 300 descriptors wrote in all of them, and in none of five that it must not.

| | Finding | State |
|---|---|---|
| F18 | A GPU node had its own `/scratch` where the others had NFS. One client's temporary folders there made another's GPU calls take 60 s each. Four ordinary jobs of eight likewise idled a worker that only lacked the working folder | Mended: the calls take 0.2 s. Such a job still keeps off that worker itself, which `status` calls blind |
| F19 | With the fix of T88, two clusters stored one array on ramfs. Both succeeded, and it had half of each | Withdrawn |
| F20 | Likewise in a sticky folder, an earlier job wrote over a later one's fill values | Withdrawn |
| F21 | After a restart, tasks that were queued on a worker which lacks their mount start there unchecked. `exists` was true for 998 paths of 1,200, with no error | Mended afterwards |
| F22 | If every other worker that suits a task is doubted, even for another mount and client, it starts where its mount is missing. `exists` was true 6 times of 12 | Mended afterwards |
| F23 | A graph that keeps off the only GPU worker warns that none has a GPU, and took 19 s for 12 | The warning is mended, but not the time |
| F24 | A history stays unreadable, loudly, if a bit has changed its format's number or a column's name. That was the other 7 of 600 | Open |
| F25 | On a worker with doubts, a module of the analyst's whose import raises is imported twice | [Fixed](bug-f25-failed-import-runs-twice.md) |

## On 9924baf3

An independent tester, a model, repeated the shorter check once, with a new seed. A run on 49c8a47f was stopped after a minute, unjudged, when the last change came.
Thirteen clusters on 18 cores had 1,271 operations and 246 faults. **It failed, with one silently wrong answer (F27).** The checker had no other objection, in 755 other answers, 281 lasting files and 196 replayed logs.
It caught all 17 kinds of planted damage, and the 46 loops over half-written files and five upgrades passed. The overfilled cluster took 65 s by the checker's count, so promise 4's 60 s is again not shown. The others took 18 s at most.
It excused 38 refusals, 14 reads of lost unseeded datasets, four unfinished files, three changed values and two `at_most_once` tasks.

**Restarts beside a silent worker.** In 27 scenes with effects, up to three restarts and truncated logs, nothing was wrong or stuck. Three `at_most_once` jobs failed as documented, and one job met F30. An earlier tester's 18 scenes found no fault either.

| | Finding | State |
|---|---|---|
| F26 | **Wrong units.** A worker with doubts imported the analyst's module before pint's registry was applied | Mended: all 14 ways of calling are right, where 8 were wrong |
| F27 | **Wrong data.** A Zarr writer that is killed or frozen within a chunk leaves its draft, so the concealed fence stays in sight. A program between two chained writes counted 3 hidden entries for 0. So did one before them that was run again, in four tries of four, and on 0a7b5722 too. The folder takes attributes, so this is not T88 | Open, and now listed under T88 |
| F28 | **Wrong data.** On a worker that lacks the home folder's mount, `Path.home()`, a bare `~`, and `~/` within a shell command are not foreseen: `exists` was true 12 times of 18. T91 does not list them. Six other uses of variables and `~/` were right | Mended afterwards |
| F29 | Since 9924baf3, a worker with doubts whose encoding is not UTF-8 fails a task, loudly, that has text which it cannot encode | Mended afterwards |
| F30 | While a client's threads made their first submissions, one raised `AttributeError` for the half-imported `graph.exchange.pieces`. It came once | Mended afterwards |

## What e273d4d stored

That release wrote fresh folders, with no identity file, and cdcd0113 opened them with no workers, and again after a kill.

- Users, weights, caps, a revocation, the history and eleven kinds of detached result were whole in all seven cases: plain, with TLS and storage, mirrored, killed, killed and mirrored, with no analyst, and with only the mirror left.
- An unfinished job (after SIGTERM and after a kill), persisted data and format 1 were each refused with the step to take. No file's bytes, time or mode changed, and the old release opened them afterwards.
- `tests/upgrade/` shows the same on files that e273d4d wrote.

## Chaos and fuzzing

`make fuzz SEED=4602 EXAMPLES=100` passed on cdcd0113, in 10 minutes.

The default half hour of chaos was not run. These had `--script-clients 1 --analysis-clients 1 --clients 4 --large-clients 1 --workers 12 --seconds 240 --faults 70 --restarts 5 --seed 4601`, which is twice CI's workers on as many cores. All three failed, though every answer was right.

| Code | Submissions, faults | What failed |
|---|---|---|
| 13be4871 | 1,136, 84 | A map took 68 s after the last fault. A leak was reported, which was [the harness's error](changed-checks.md#verdicts-at-the-closing-check) |
| 189c35f9 | 1,303, 82 | A map was unread after 106 s, and two graphs took 73 s and 67 s |
| 05bfaf52, at idle priority | 943, 82 | Two graphs took 64 s and 61 s, and once the workers idled together for 2.2 s, while the scheduler's log has gaps |

In the second run's log nothing starves: each of those graphs had a steady third of a slot, beside some thirty of the same user's, and its tasks took four to five times their nominal time.

A less crowded run passed on 6395f3e3, with 572 submissions, 55 faults and a worst recovery of 48 s: `--script-clients 1 --analysis-clients 1 --clients 2 --large-clients 0 --workers 6 --outages --storage --seconds 200 --faults 45 --restarts 4 --seed 4603`.
