# K632: a table from a module brings all of that module

**Found by** an independent tester.

**How it showed.** With `from inputs import OPTS`, the first call took 1.15 s for 0.04 s, beside a 400 MB array (one run).

**Cause.** Since the fix for V401 the table is the image's, and a module is loaded whole.

**Fix.** A module's small tables of numbers and texts are a part of their own, which is loaded by itself. The module takes those very objects if it is loaded later. Another module that holds one needs only that part. The module is still loaded if any list has its order from a set, since it holds those orders. A copy would not do, since a task's arguments can bring any own code.

**Still open** for arrays, objects and large tables. An array may share memory with a value of another part, and an object needs its class.

**Cost.** One more part for most modules.

**Test.** `test_a_table_that_only_the_script_uses_does_not_bring_its_module`. `test_nor_does_an_array` is an expected failure.
