# I35: former storage that hangs is left open

**Found by** an independent tester. It was found by reading: an executor that starts while a former state or checkpoint folder hangs does not hide it.

**Cause.** To hide a folder one must look it up.

**Fix.** **Open.** To start no executor meanwhile was weighed, and not built: storage that is no longer used would then stop the cluster.

**Cost.** None.

**Test.** `tests/bugs/test_open_guards.py` has its expected failure.
