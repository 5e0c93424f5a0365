# Real upgrades from 0.3.0

An independent tester installed 2cd11efb and 59d9a2ec in environments of their own, with Python 3.11 and the same libraries (Dask 2026.11).
Each cluster had a scheduler, two confined workers and three analysts, one of them revoked, all started from the command line.
An answer counts as right if it equals the serial one, or what 2cd11efb had itself given. Those two differed in 2 of the 115 cases below, and in 11 of the other 67.

## What was stored

The 115 cases were arrays, exchanges, xarray, frames, bags, the script's classes, functions and sentinels, settings, and own modules that the script had changed.
Each was a persisted dataset, a lazy one and a finished job, and in one cluster also a job that waited for a resource. One of them, a `DataTree`, stays lazy and is left out of the jobs.

| The old cluster | What was asked of the new | Right at 59d9a2ec | After the fixes |
|---|---|---|---|
| Drained to a `--checkpoint-dir` | Datasets, read by their owner | 115 of 115 | |
| | By another analyst | 115 of 115. Six have copies of the owner's classes, as the manual says | |
| | Lazy datasets | 91 of 115. Another 23 rest on settings or modules' values, and take the reading script's. One outlasted the check's 40 s on crowded cores | |
| | With all workers killed, and all checkpoints and results deleted: datasets | 113 of 115 | |
| | And jobs | 114 of 114 | |
| Stopped with no storage for checkpoints | Finished jobs, with no worker | 114 of 114 | 114 |
| | Datasets, made again | 113 of 115 | 115 |
| | Waiting jobs | 112 of 114. **Two were silently wrong** | 114 |
| Killed, with 13 of the cases | Datasets, finished jobs and waiting jobs | 39 of 39 | |
| Stopped, with 33 more kinds of a module's value | Datasets made again, and waiting jobs | 38 of 66. **Ten were silently wrong** | 66 |
| Stopped, with 34 cases of imports that rest on each other | The same | None of 68, after the first fix: all were refused for a call of `tempfile`. Without that, 52, and **five were silently wrong** | 66. In the other two, an estimator that the script had changed is equal to the one in its pipeline, but no longer the same object |
| Stopped, with 12 kinds of detached write waiting | Their files | 3 of 12, or 8 if the graphs had none of the analyst's code | Refused untouched. All 12 once the old release had finished them |
| With those 12 having failed | A retry | 2 of 12. Ten raise `CannotRetry`, two of them since the failure had undone the write | The same, with the cause in the error and the changelog |

Users, weights, caps and usage were listed as before, the history had every job, and the revoked analyst's file was refused.
No failure came from a module that had moved. The faults were [V272](bug-v272-upgrade-changes-a-modules-sets.md) and [J270](bug-j270-upgrade-fails-unfinished-writes.md), and [V273](bug-v273-old-jobs-large-table-is-not-compared.md) is open.

**Not tried:** an upgrade of other libraries or of Python at the same time, a write that was half done, a mirror of its own, a standby, remote storage, and pickles that users made themselves.

## Programs that follow 0.3.0's manual

Of 35 short programs, 34 gave the same on both releases. The other counts its tries in a file, which has its step in the changelog.
No name in the old API reference and no command or option has gone. The signatures of `LocalCluster.scale` and `SlurmJob` differ, as the changelog says. The old tutorial's code is all in today's, which the tests run.

## Installing

With Python 3.13, pip, no constraints and no checkout on the path, once from a wheel and once from a `git+file` URL.
Both took Dask 2027.1, xarray 2026.12 and Zarr 3.5. The demo was right, and so were a Zarr write, append and rechunk.

## Dask's suites

At 59d9a2ec, with Python 3.13 and Dask 2027.1, 8,327 of the 8,344 tests that pass locally passed. The other 17 are the known ones, and two more fail on Dask's own schedulers too.
The last count was 7,873, of fewer tests. They were run in seven parts, through the functions of `tests/compat/dask_suites.py`.
