# N139: a failing job is called unknown

**Found by:** The long soak, at seed 19741. It has not been shown on real processes.

**How it showed.** A detached job failed before all its recipes were spooled. While its other runs finished, a collector was told that there was no such job.

**Cause.** Only a job that has all arrived may be attached to, and recipes are not counted after a failure.

**Fix.** A failed one may be too.

**Test.** `tests/sim/test_old_seeds.py`.
