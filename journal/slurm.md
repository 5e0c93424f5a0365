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
