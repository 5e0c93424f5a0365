# V19: a dataframe's function gets a copy of its dicts and lists

**Found by:** An independent tester.

**How it showed.** A table that was filled after `Series.map` and before `compute` was still empty in the tasks. An argument was no longer the object that its function closed over, and a cycle raised `RecursionError`.

**Cause.** The fix of K11 rebuilt every list, tuple and dictionary in which it looked for annotated collections.

**Fix.** A container is rebuilt only if it holds such a collection, and each is visited once.

**Test.** `test_a_dataframes_function_is_given_its_arguments_as_they_are`.
