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
| 13 | 2 | Two workers were given up 1.3 s after a cut of 4.1 s. **Not explained:** J109, or dialing that is too slow for so short a lease |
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

Stale messages (promise 3) show only through their effects. There are no disk faults, standbys, upgrades, shortages of memory, netCDF or remote storage, and sharing is not judged.

## On d82a7ff1

Seed 21, for 90 s: 259 operations under 23 faults, and no breach. The longest wait with no fault acting was 7.4 s. It excused 12 refusals while no scheduler was in reach, three errors that named a cancelled run's file, and one `CannotRetry` whose target had been written since.
