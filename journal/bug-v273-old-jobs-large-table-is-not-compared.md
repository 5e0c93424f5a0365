# V273: a large table in a 0.3.0 job's module is not compared

**Found by:** An independent tester.

**How it showed.** In the work on [V272](bug-v272-upgrade-changes-a-modules-sets.md), a module's frame of 2.4 MB came out otherwise when the module was imported again, and the job used it with no error. That cause is mended, but nothing would notice another.

**Promise.** 1.

**Cause.** 0.3.0 sent only a digest of a value over 1 MiB that the script had not changed, and refused a task if its own import gave another. `old_modules` works that digest out only for a plain array. Nor does it compare the file that an open dataset came from.

**What it takes.** A job that was unfinished or failed at the upgrade, and an import that gives another value, as from an unseeded draw or an edited file. 0.3.0 would have raised. A dataset or a finished job is safe, since a value that is made again must have its old fingerprint.

**Fix.** Working those digests out needs 0.3.0's code for pandas and xarray, and refusing all such values would lose datasets. So [the upgrade is refused](bug-v432-upgraded-job-runs-edited-code.md) while such a job is unfinished.
