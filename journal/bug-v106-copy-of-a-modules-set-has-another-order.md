# V106: a copy of a module's set has another order

**Found by** an independent tester.

**How it showed.** A module made a list from its set of 12 names. A task zipped a copy of the set with that list, and 11 names met the wrong entry, with no error. Serially none does.

**Cause.** `Matcher._set` gives the set the script's order, and the list is the script's too. But a copy of the set is filled afresh, by the executor's hashes.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/analyst/copy_of_a_modules_set_has_another_order.py`.
