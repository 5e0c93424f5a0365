# N154: an upgrade fails a running job beside a namespace package

**Found by:** An independent tester.

**How it showed.** After the upgrade from af1c33f2, a resumed job failed with "other libraries", though none had changed. Two of them shared a namespace package.

**Cause.** Workers now list each library of such a package, and the job's stored list had only the first.

**Fix.** An inherited graph's list is compared without the new names.

**Test.** `tests/scheduler/test_resources.py`. The upgrade that showed it was not run again.
