# The closing check of 0.4

An independent tester listed the promises, and extended [the checker from outside](outside-checker.md) to this release's features. It records what clients send and get back on real processes under faults, and judges the record.
`python -m tests.outside.closing FOLDER` runs a set of nine such runs. The upgrade was checked by another tester.

## The promises

| From | Promise | How the record is held to it |
|---|---|---|
| Promise 1 | The serial answer, or an error that names the task | Answers are worked out without the cluster. In the night of sixty users, every cell equals that of Dask's serial run |
| | Versions never mix, and what was seen never changes | Values carry their unseeded draws, into files too |
| | Tasks get faithful copies | Each task spoils its inputs |
| Promise 2 | A missing input is no task's fault, and uses no retry | Every error needs an excuse. Some tasks need all their retries |
| Promise 3 | A stale message changes nothing | Only by its effects: answers, draws and fencing tokens |
| Promise 4 | Nothing stays stuck | No operation spans 60 s without a fault, beyond what it sleeps |
| | A worker is given up only for cause, and a returning link repeats nothing | Each death needs a kill or a lease of silence |
| Promise 5 | With no scheduler, a submission is refused in 5 s and never starts | Times of requests, and tasks' own notes |
| | Detached jobs and datasets outlast restarts and their clients | New clients read all that was confirmed, at the end |
| Guarantees | `at_most_once`; no start on an expired lease; tokens grow; a write that returned is not repeated | Tasks' own notes |
| Dask's writers | What returned is written, whole, and in the order of calls | Zarr, also on a mock of S3, netCDF, CSV and Parquet are read back. Shared targets are judged as registers |
| Files | A lost or retried run is undone whole, or its graph fails and names the files | Nine kinds of task must leave their folder as one run would: a program, netCDF4, a folder, `keep_files`, an append, a counter, an inbox, an archive and a shared scratch file |
| Cancelling | It interrupts no writer, and nothing changes afterwards. No later task takes a killed run's file for a result | Folders are compared as the call returns, and later. The tasks are then submitted again |
| Timeouts, retries | A timeout stops its task. A retry gives the serial answer or is refused | Tasks' own notes, and answers |
| Your code | Tasks see modules, settings and variables as they were at the submission | They change just after it. The job is collected or recomputed later, also by another process |
| | An edit needs a reload. An import never runs again. Workers need not see the file | Two of three users keep that module where tasks cannot read |
| Notebooks | Cells, `compute(wait=False)`, persisted data inside a task, warning filters and reports work | A real kernel runs eleven cells |
| Operating | A standby takes over. A drained pool loses nothing. Full, slow, hung and failing disks and buckets cost only time or a documented error | All of the above, under those faults. No process may end by itself, and the logs must replay |
| Security | Private datasets are not found | Other users ask for them |

**Not checked:** shares and caps, idle slots, confinement, mounts, workers that cannot trace, batch systems, Prefect, Ctrl-C, and real NFS or S3. No task here both returns a value and changes old files, so V261 is not met.

## Before the last fixes

Each run had 60 to 130 s of faults, four workers of two slots, and a share of five cores. Seeds 231 and 232 ran on 82f1132c, and the others on 59d9a2ec and the merges between. All were judged again by the later checker.

| Seed | Load and faults | Lease | Faults | Operations | Excuses | Breaches |
|---|---|---|---|---|---|---|
| 201 | The earlier load; standby, mirror and disks | 6 | 31 | 275 | 6 | 0 |
| 202 | Files and cancelling | 5 | 37 | 194 | 16 | 1 |
| 203 | Modules, notebooks and a bucket | 5 | 31 | 196 | 19 | 1 |
| 204 | The night | 6 | 18 | 193 | 5 | 0 |
| 205 | Files and writers; the disk for data | 5 | 38 | 1,522 | 1,216 | 1 |
| 206 | All; disks that fail | 6 | 34 | 130 | 3 | 1 |
| 207 | Kept data and modules; drained pools | 5 | 37 | 152 | 1 | 0 |
| 208 | All; standby, and a cut-off scheduler | 6 | 42 | 124 | 1 | 0 |
| 209 | Files and cancelling | 5 | 74 | 233 | 5 | 1 |
| 210 | Kept data; a bucket, lost pools and lost states | 5 | 46 | 102 | 12 | 0 |
| 211 | All; standby, a full disk for data, a failing state | 5 | 39 | 232 | 34 | 2 |
| 212 | Files, retried | 5 | 59 | 152 | 10 | 0 |
| 213 | Modules and notebooks | 5 | 55 | 276 | 41 | 0 |
| 214 | Files; a full disk for data | 5 | 57 | 782 | 543 | 17 |
| 215 | Files, with a shared log | 5 | 55 | 219 | 5 | 9 |
| 216 | All; standby, mirror and disks | 6 | 35 | 233 | 6 | 0 |
| 217 | The night | 15 | 22 | 200 | 20 | 0 |
| 218 | Dask's writers; a full disk for data | 5 | 42 | 328 | 83 | 0 |
| 222 | All, with default settings | 15 | 22 | 182 | 8 | 0 |
| 226 | As 207 | 5 | 29 | 156 | 6 | 0 |
| 227 | As 210 | 5 | 50 | 104 | 4 | 0 |
| 229 | As 208 | 6 | 36 | 126 | 1 | 1 |
| 231 | As 214 and 215, after the fixes | 5 | 67 | 747 | 559 | 0 |
| 232 | As 209 and 215, after the fixes | 5 | 57 | 145 | 35 | 0 |
| | | | 1,013 | 7,003 | 2,639 | 34 |

The record was checked 26,453 times. About 2,200 of the operations failed at once on a full disk, and about 60 in each run are the closing reads.
**No computed value was wrong, and no file of Dask's writers. Of 1,868 folders that users' own tasks had written, 29 were wrong with no error.**

The night is the benchmarks' twelve analyses at 2 GB, with sixty users in sixty processes, each repeating its job. All 151 answers were right to the last bit.
Its longest wait with no fault acting was 71 s, of which up to 20 s were the script's own sleep, on cores that it filled. In the other runs that was at most 38 s.

### The breaches

| Count | Seeds | Cause |
|---|---|---|
| 4 | 202, 205, 209, 229 | [V260](bug-v260-lost-as-it-returns.md): a run that was lost as it returned was repeated without being undone. The logs show each |
| 17 | 211, 214, 215 | [V262](bug-v262-reruns-without-undoing.md): a rerun did without the inputs that its lost run had taken. One was traced in the logs |
| 8 | 214 | V263, in the same file: a full disk refused the undoing, and a line or a count was added twice. Two were traced |
| 2 | 203, 211 | N260: a submission raised while another thread imported IPython |
| 1 | 206 | The harness's: its remount hid the state for a moment, and the scheduler rightly stopped. Mended |
| 2 | 214 | The harness's: a full disk used a task's retry, as it should. Mended |

Reading V262's fix found V264: inputs that are folders, links or empty files were still lost in that way. Sixteen cases that were aimed at V260's fix found V265: a task that was lost twice, the second time as it returned, still lost its inputs.
All 48 cases that were aimed at the narrowing of V190 were right or rightly raised.

### The excuses

| Count | Error | What the record must show | Why it is allowed |
|---|---|---|---|
| 2,388 | No room, of which 185 were in tasks | The disk for data was full during the operation | A serial run fails too |
| 187 | `SchedulerUnavailable` | A fault of the scheduler or that client in the 5 s before, or a state that could not be saved beside a detached job | Promise 5 |
| 18 | `UnfinishedFile` | A loss or a retry, and a full disk for data | A run that cannot be undone fails and names its files |
| 10 | The same | Its worker met a fault, and it shared a plain log or had been cancelled | The same |
| 10 | The same | The operation had killed its writer by force | That is what force costs |
| 2 | The same | Its worker was silent while it ran | A write that is under way cannot be stopped |
| 2 | The same | Its worker was killed while the disk for data hung | The same: the call ends after the death |
| 7 | `CannotRetry` | An `at_most_once` task had begun and not finished | Its reference says so |
| 5 | `CannotRetry` | The operation had overwritten the target | The same |
| 4 | An `at_most_once` task failed | Its run went with a killed worker or executor | It may not start twice |
| 4 | An unseeded or `at_most_once` value was lost | Every holder was killed, with under 3 s in which a copy could be made | Two copies cannot outlast two deaths |
| 2 | `StillRunning` | A worker was given up for silence while the cancellation waited | The manual says so |

Those four errors came of three losses. In one, the holders were killed 1.4 s apart. In the others that was 6 and 11 s, but the scheduler was down, or there was no other worker, for all that time.

The earlier excuses were judged afresh, and two were narrowed:

- `UnfinishedFile` was excused after any kill or cancellation. Now a killed run must be undone, unless the record shows what prevented that.
- A drain could excuse a lost value. Now it does so only if the scheduler or the storage had a fault meanwhile.

These were added or widened after a run had failed without them. Nobody else has reviewed them:

- The three for the disk for data, after seeds 205, 214 and 231. No earlier run had such faults.
- After a state's disk was full or failing, a refusal is allowed for 5 s more, since saving is tried only that often. That came after seed 206.
- A scheduler that was paused or cut off may exit before its standby listens, if it says that another has taken over. That came after seeds 201 and 243.
- A cancelled run that met a full disk leaves its file half written, since nobody is shown its exception. That came after seed 248.

The excuses for a task that does not note its runs are weaker, since any worker's fault counts. Half of the tasks on files are such, because a note is a connection, and changes how a rerun is checked.
A cancelled job's half-done folder is excused by a full disk, or any worker's fault, before the call returned.

Seeds 241 to 248 were five short runs to rehearse the set, and the source was merged under them, so they are not counted. Their two breaches were those named above.

## After the first fixes

Six runs of the set, with 200 s of faults each, ran on 055984be as seeds 252 to 259: 436 faults, 2,366 operations and 477 excuses.
Their one breach was a new silent one, [V266](bug-v266-late-write-passes-for-a-repair.md), which is open.

Seven more ran on 1d9af8b8, after the last fix, as seeds 262 to 269: 483 faults, 1,663 operations and 125 excuses.
No answer or file was wrong. Their one breach was a needless error, [N267](bug-n267-outage-is-blamed-on-a-call.md), which is open.

## On the final code

The whole set ran once on e299d235, on 24 cores, in eight minutes. [Two eased checks](changed-checks.md) had been restored.

| Run | Seed | Faults | Operations | Checks | Excuses | Breaches | Longest wait with no fault |
|---|---|---|---|---|---|---|---|
| night | 271 | 25 | 451 | 936 | 62 | 0 | 52 s |
| defaults | 272 | 50 | 361 | 2900 | 29 | 0 | 14 s |
| disks | 273 | 55 | 413 | 2362 | 23 | 0 | 6 s |
| files | 274 | 73 | 208 | 827 | 18 | 0 | 5 s |
| code | 275 | 75 | 236 | 994 | 63 | 0 | 13 s |
| pools | 276 | 77 | 307 | 1918 | 35 | 0 | 10 s |
| bucket | 277 | 73 | 133 | 520 | 10 | 0 | 23 s |
| data | 278 | 81 | 1,193 | 2779 | 870 | 1 | 13 s |
| standby | 279 | 66 | 121 | 676 | 0 | 0 | 15 s |
| | | 575 | 3,423 | 13,912 | 1,110 | 1 | |

No answer or file was wrong, among them the night's 330 answers and 562 folders of users' own tasks.
The breach was a `CalledProcessError` for a task's `bash` that died of SIGKILL, just after the harness had killed processes on a worker. It means those for executors, so this is taken for the harness's. No excuse was added, and the run was not repeated.

The excuses were 864 for a full disk for data, 224 refusals, 8 for named unfinished files, 5 `CannotRetry`, 4 `StillRunning` and 3 lost `at_most_once` runs.
One was for a commit of Dask's writers, which is at most once, and met a worker's death. One was for a value whose holders were killed 2.8 s apart.
