# A checker from outside

An independent tester wrote `tests/outside`. It runs the public commands in network namespaces, and three users' clients against them, while machines are killed, paused, cut off, drained and restarted. It then judges what the clients and tasks recorded. `python -m tests.outside --help` says how to run it.

## What it excuses, and why so little

An earlier checker allowed 75 s after the last fault, a lost dataset after any two deaths, and `CannotRetry` whenever an `at_most_once` task had started. Here every error is a breach unless the record has its cause:

- **Promise 4.** No operation may span more than 60 s, plus the time that its tasks and its script sleep, in which no fault acts. A later fault excuses nothing.
- **A lost value.** Each holder must have met a recorded fault, with no 3 s between them in which the scheduler, the last holder and another worker were all sound. A silence counts from when it can be noticed. Counting deaths cannot tell who held a value, so the holders come from `tidegraph why`. That, and the workers in `status`, are the product's own account.
- **`CannotRetry`.** A task's own record must show an `at_most_once` run that began and did not finish, or the load must have overwritten the target.

## The runs

Each had 80 to 150 s of faults, three or four workers, and a share of five cores. Seeds 9 to 13 ran with J105's fix. All were judged again by the final checker.

| Seed | Load and settings | Lease | Faults | Operations | Excuses | Breaches |
|---|---|---|---|---|---|---|
| 1 | All | 15 | 14 | 174 | 7 | 0 |
| 2 | Kept data | 5 | 51 | 730 | 24 | 16 |
| 3 | Writes, `--storage` | 5 | 38 | 305 | 30 | 0 |
| 4 | Computes and writes, `--multiplexer` | 5 | 52 | 207 | 8 | 1 |
| 5 | Kept data, three faults at once, scheduler never cut off | 5 | 58 | 504 | 48 | 0 |
| 6 | Kept data; drains, isolation, scheduler's restarts and pauses | 15 | 25 | 418 | 33 | 0 |
| 7 | All, `--storage` | 15 | 35 | 368 | 12 | 0 |
| 8 | Writes; workers' and clients' faults | 4 | 94 | 633 | 9 | 4 |
| 9 | Kept data and computes | 5 | 77 | 476 | 22 | 0 |
| 10 | Most; scheduler's faults and cuts | 5 | 50 | 498 | 51 | 4 |
| 11 | All | 15 | 45 | 334 | 19 | 0 |
| 12 | Most, `--storage` | 15 | 34 | 467 | 26 | 0 |
| 13 | Writes and computes | 5 | 39 | 288 | 20 | 2 |
| | | | 612 | 5,402 | 309 | 27 |

No answer was wrong. The longest wait with no fault acting was 15.9 s, and 21.3 s in a first run without faults.

| Held | Checks |
|---|---|
| The serial answer | 3,587 |
| Unseeded values never change or mix, also in writes | 2,409 |
| Nothing stays stuck | 5,403 |
| `at_most_once` tasks start once | 1,573 |
| Fencing tokens grow; no start on an expired lease | 1,961; 37,611 |
| The latest write of an array or a dataset's name is read | 841 |
| A finished write stays; is not repeated | 483; 605 |
| A task that skips existing files ends with whole ones | 336 |
| An error names its task; keeps its type | 405; 389 |
| Cancellations; timeouts | 111; 7 |
| Refusals with no scheduler | 76 |
| Private and unpublished datasets are not found | 113 |
| No work is repeated without cause | 4 |
| The logs replay, and no process ends by itself | 13 runs |

## The breaches

| Seed | Count | Cause |
|---|---|---|
| 2 | 15 | J105: cutting off the scheduler lost five datasets and four graphs |
| 10 | 4 | Two workers were given up with their links mended, and two datasets lost. Following this up found J109 |
| 13 | 2 | Two workers were given up 1.3 s after a cut of 4.1 s. Taken for J109: [see below](#seed-13) |
| 2 | 1 | The harness's: a starting worker inherited an ignored SIGINT. Mended |
| 4, 8 | 5 | The harness's: `UnfinishedFile` after a cancellation that the load did not yet record |

One rule was widened after it had failed, on seeds 8 and 11. A file may be called unfinished though its run finished, if the run's worker was cut off by then, or died before a scheduler could hear.

## The excuses

| Count | Error | Evidence |
|---|---|---|
| 230 | `SchedulerUnavailable` | The scheduler or that client had a fault in the 5 s before |
| 20 | `CannotRetry` | An `at_most_once` task had begun and not finished |
| 17 | `CannotRetry` | The load had overwritten the target |
| 13 | `UnfinishedFile` | A fault or cancellation hit the run that was writing the named file |
| 6 | An `at_most_once` task must run again | Its run went with a worker that met a fault |
| 23 | Data is lost | Every copy went first. These errors came of the 12 losses below |

| Seed | Losses | The holders | Seconds in which to copy |
|---|---|---|---|
| 2 | 1 | Cut off 1 s apart | 0 |
| 2 | 1 | The last had SIGINT, just after three other workers' drains | 0.4 |
| 5 | 2 | One paused until given up, the other killed 0.9 s later | 0 |
| 9 | 1 | The only one of a new `at_most_once` result was killed | 0.1 |
| 11 | 2 | Ended 1.8 s apart | 1.7 |
| 11 | 4 | Both killed while no scheduler ran | 0 |
| 12 | 1 | Killed 0.2 s apart | 0.2 |

In the last, `publish_dataset` returned 0.2 s after the second kill began, so it confirmed a dataset that had already gone.

## Not covered

Stale messages (promise 3) show only through their effects. A hung disk still answers reads. There are no upgrades or remote storage, and sharing is not judged.

## On d82a7ff1

Seed 21, for 90 s: 259 operations under 23 faults, and no breach. The longest wait with no fault acting was 7.4 s. It excused 12 refusals while no scheduler was in reach, three errors that named a cancelled run's file, and one `CannotRetry` whose target had been written since.

## Disks, standbys and full clusters

A second tester added small ext4 disks that fill, slow down and hang, for the state, its mirror, checkpoints and spills. The state can also lose power, or come back empty or old. There is a standby, and there are loads of large data, netCDF saves and appends to one Parquet data set.

Seeds 111 and 112 ran on 251a664e, 114 and 115 on 9867e12a, and the rest on 98091418, mostly two at a time on four cores.

| Seed | Load and faults | Lease | Faults | Operations | Excuses | Breaches |
|---|---|---|---|---|---|---|
| 101 | As before, `--storage` | 5 | 44 | 379 | 30 | 0 |
| 102 | State's and checkpoints' disks | 6 | 41 | 177 | 46 | 0 |
| 103 | Standby, killed clients | 6 | 36 | 243 | 15 | 0 |
| 104 | A cluster that fills; spill disks | 8 | 19 | 313 | 21 | 7 |
| 105 | Standby; state's and mirror's disks | 6 | 53 | 231 | 126 | 0 |
| 106 | Large data; spill and checkpoints' disks | 8 | 32 | 327 | 23 | 24 |
| 107 | Shared files; clients' faults, standby | 6 | 63 | 1,045 | 16 | 1 |
| 108 | Large data; spill disks, kills, drains | 6 | 61 | 398 | 21 | 6 |
| 109 | Power cuts, empty and old states | 5 | 31 | 237 | 32 | 0 |
| 110 | Full state, power cuts, kills | 5 | 82 | 140 | 39 | 3 |
| 111 | Silences, four at once | 4 | 95 | 155 | 17 | 4 |
| 112 | Silences and drains | 4 | 105 | 484 | 35 | 2 |
| 113 | Only slow checkpoints | 15 | 5 | 164 | 0 | 1 |
| 114 | All, with standby, mirror and disks | 6 | 57 | 230 | 16 | 0 |
| 115 | Large data; drains and silences | 6 | 19 | 417 | 12 | 0 |
| | | | 743 | 4,940 | 449 | 48 |

None of 3,075 answers was wrong.

| Seed | Count | Cause |
|---|---|---|
| 104 | 7 | H91 held three calls. Later, with every worker full, two users' reads neither ran nor failed for 100 s, since a third user's next read was always the job to be ended (H94). One was the harness's, as in 108 |
| 108 | 2 | Two datasets were lost, some 15 s after their second copies had gone. Following this up found J120 and J121 |
| 111, 112 | 6 | Workers were given up after less than a lease of silence, as in J109. One cost an `at_most_once` graph |
| 106, 113 | 25 | **No script yet.** Submissions were refused while checkpoint storage stalled for up to 1.5 s at a time. Its mirror is left behind only if one call takes 2 s. With only syncs delayed by 1.5 s nothing was refused, but a chain of ten futures took over 70 s |
| 107 | 1 | A client that was cut off for 4.8 s lost its turn. Its silence counts from its last question, up to 1.2 s earlier, so that can be a lease |
| 108 | 4 | The harness's: it cut short a long audit. Mended |
| 110 | 3 | The harness's: a power cut brought back the file that had filled the disk. Mended |

Four excuses were added after seeds 102, 104 and 105 had failed without them. They follow `docs/operating.md`, but the first is wider: it takes any slowness, where that page says syncs of over 6 s.

- A refusal while the state's disk had a fault, or a `--state-mirror` was slow or hung.
- "There is no room", if every worker was seen to be full during the operation. In seed 104, this also excused 18 reads of published datasets.
- An unconfirmed graph that could not be saved while the state's disk was full.
- A scheduler that ends because its disk is full at its start, or another has taken over.

### Seed 13

Its record is gone, so its fault was repeated on 98091418, with eight workers and a lease of 5 s. Cutting off the scheduler for 3.9 to 4.6 s gave up 82 workers of 88. A second after the mending, `ss` showed the old connections with 1.4 kB unacknowledged and 1.4 to 2 s left on their timers, and most were not dialing. That is J109, which so needs less than a lease of silence. Cuts at the workers' ends, of 12.5 to 14.8 s in a lease of 15, gave up none of 32.

## On 652a04fa

With J109's fix, the same cuts of the scheduler gave up none of 88 workers.

| Seed | Like | Faults | Operations | Excuses | Breaches |
|---|---|---|---|---|---|
| 116 | 111 | 86 | 289 | 25 | 2 |
| 117 | 108 | 43 | 275 | 20 | 0 |

None of 394 answers was wrong. Both breaches are the harness's, and are not mended: it dates a death too late if it first hears of it after a restart. The scheduler's log has them after a lease of silence.

Seed 117's excuses were for datasets whose holders were killed at most 3.1 s apart. For some, a draining worker had just let go of the second copy, with 28 s of its grace left, since only one other worker was there.

## With tighter excuses for the state's disk

A refusal now needs a hang of over 6 s, or a full disk after something was detached or confirmed. A scheduler that ends must blame the disk in one of the two documented ways. An attached graph may fail for the disk only across a restart. Deaths are dated by the clock of the scheduler's life in which they came.

Seed 104, with only slow and hung disks, then had 5 breaches: [H73's refusals](bug-h73-a-slow-sync-idles-the-cluster.md). Seed 102, with long spells of a full disk, had 17, none under those three excuses and none a wrong answer: 8 refused detached jobs or publications, 2 graphs lost in a restart, and 7 failed jobs that were not kept for a retry. The manual allows the first two kinds, but the checker has no excuse for any of them.
