# K632: a table from a module brings all of that module (open)

**Found by** an independent tester.

**How it showed.** With `from inputs import OPTS`, the first call took 1.15 s for 0.04 s, beside a 400 MB array (one run).

**Cause.** Since the fix for V401 the table is the image's, and a module is loaded whole.

**Fix.** None. A copy would do if no own code could reach the table, but a task's arguments can bring any.

**Cost.** That load, once in each executor.

**Test.** `test_a_table_that_only_the_script_uses_does_not_bring_its_module`, an expected failure.
