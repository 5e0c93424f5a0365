# V74: a rolling upgrade mixes a namespace package

**Found by:** An independent tester.

**How it showed.** One graph returned 17 values of one version and 43 of another.

**Cause.** Only the first distribution's version was kept for each top-level name.

**Fix.** Each further distribution is reported as `package/library`.

**Test.** `tests/bugs/operating/rolling_upgrade_mixes_a_namespace_package.py`.

**Cost.** None that we know of.
