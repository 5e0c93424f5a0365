# Workers from Slurm

A batch job ends in four ways: its walltime, preemption, `scancel`, or our giving it back. Each
should be a drain and not a death. All figures are from Slurm 22.05 on one shared machine, one run
each, under `deploy/slurm/sandbox`.

## The workers must be a job step

The obvious script is `exec tidegraph worker`. To see whether notice reaches it, four jobs ran a
process that records its signals, with a `GraceTime` of 20 s and a `KillWait` of 30 s.

| Script | `scancel`: SIGTERM at | killed at | Preemption: first SIGTERM at |
|---|---|---|---|
| `exec worker` | 0.0 s | 29.7 s | 25.0 s |
| `exec srun worker` (**chosen**) | 0.0 s | 29.7 s | 1.0 s |
| `srun worker` | 0.0 s | 29.7 s | 1.0 s |
| `trap '' TERM; srun worker` | 0.0 s | 29.7 s | 1.0 s |

Without `srun` the whole `GraceTime` is lost, because that notice goes only to steps. I expected
`srun` to kill its step when it got SIGTERM itself, hence the `trap`. It did not. Slurm signals again
when the grace is over, so a second SIGTERM must not hurry a drain, and it does not.

## Successors come first

Jobs submitted together reach their walltime together, and a drain with nobody to hand to saves
nothing. Staggering walltimes would not help a single job. So a job within `drain_grace` + 180 s of
its limit stops counting, which has its successor submitted. Of those, 60 s are how early Slurm may
signal. In the test, random chunks on a lone two-minute job survive the change unaltered. The price is
that `max_jobs` can be briefly exceeded.

## Demand is time, not tasks

These were decided by reasoning, and no alternative was measured.

- A slot for every runnable task would ask for the whole partition for two million tiny tasks that
  end before one job starts. So demand is the remaining work divided by a target time. A mean
  duration says nothing until a task has finished, so the time for which none has finished counts as
  a lower bound. The mean is a graph's: cheap tasks followed by dear ones are underestimated at first.
- It is computed from status reports, outside the scheduler, where a slow `squeue` stalls nothing.
- Slurm's queue, filtered by job name, is the only record of which jobs exist. Workers carry their
  job's id as a label, since neither a host nor a pid identifies a job.
- `dask-jobqueue` does this job, but depends on `distributed`.

## What went wrong

The test of a sudden death first used `scancel --signal=KILL --full JOB`, and failed because no value
was lost. Both workers had drained: for a whole job, Slurm treats SIGKILL as an ordinary cancel. The
test now names the step, `JOB.0`, with the same assertions. In a trial that lost 45 values, and the
answer was right.

The sandbox first stopped its daemons with SIGTERM and waited. Once, with a job still ending, `slurmd`
never exited and a test's teardown timed out. They now end with their process namespace instead.

## Two nights by an independent tester, on 0.4.0

Both ran in the sandbox, on three cores of a busy machine, from `pip install .` under Python 3.11. Each task slept for 1 or 2 s. The notebooks ran in a real kernel through `nbclient`, and their HTML was read as text, not in a browser.

| | A shared scheduler, with `tidegraph slurm` | `SLURMCluster.adapt` in a notebook |
|---|---|---|
| Work | One analyst persists an anomaly of four netCDF files, and saves Zarr and netCDF. Another's notebook has 80 tasks that skip existing files and write through a shell, 40 futures and a `performance_report` | The same anomaly and unseeded random chunks are persisted, and one is saved as netCDF |
| Jobs | From none to 4 | From none to 2, of two workers each |
| Faults | `scancel`, a killed step, preemption of two jobs, SIGKILL and restart of the scheduler, and `scancel` of all four at once | `scancel`, a killed step, `scale(0)` and back, and SIGKILL of the kernel |
| Answers | All equal to a serial run's, after 3 min 30 s. Three half-written files were set aside | Equal to a serial run's, with 311 tasks recomputed. The random chunks were unchanged after `scale(0)` |
| The queue was empty | 17 s after the work, with `--idle-seconds 15` | 30 s after `scale(0)`, and at the first look after the kernel's death |

When all four jobs were cancelled together, they held the node for their whole 30 s of grace, and their successors waited for it. An unknown partition, a misspelt option, a walltime of a minute and too many cores were each refused before any job.

The first night was run twice. In the first run the tester changed the modes of the installed libraries under a running job, which failed with "has changed since this job was submitted". Its tasks were also so short that the scheduler's restart came at the end.

What was wrong, and has been mended:

- The manual's two commands failed at a first start, since `tidegraph slurm` found no cluster file yet.
- A job that saved netCDF was named `→ .tidegraph/std.nc`, after its draft's folder.
- In a notebook that had imported a module of its own, each executor printed "a log's handler is left out". The handler was the kernel's.

With those mended, a lone job with a walltime of two minutes was replaced twice. Persisted chunks, random ones too, came through unchanged, and the queue was empty 2 s after `close`.

Not tried: several nodes, cgroup limits, and analysts with Unix accounts of their own.
