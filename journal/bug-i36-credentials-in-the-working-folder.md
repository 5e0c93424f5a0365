# I36: credentials in the working folder are open without user namespaces

**Found by** an independent tester. It was found by reading: the worker reports the gap, and runs tasks.

**Cause.** Landlock can leave a path out of a folder only by forbidding new files there.

**Fix.** **Open.** [A refusal](bug-i34-hide-fails-open.md) would stop a plain `tidegraph up` on such machines.

**Cost.** None.

**Test.** `tests/bugs/test_open_guards.py` has its expected failure.
