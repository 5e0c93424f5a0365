# N91: annotated tasks in a list are refused

**Found by** an independent tester. `delayed(sum)([delayed(clean)(x) for x in annotated])` raised an error about `_AnnotationsTombstone`. Under `at_most_once` the plain tasks were marked too.

**Cause.** Dask merges those layers, and gives each annotation as a function that returns that placeholder for the other keys. It was taken for a value.

**Fix.** `adapter.said`, the only reader of an annotation's values, leaves those keys out. It costs nothing.

**Tests.** `test_plain_tasks_in_a_list_take_nothing_from_annotated_ones`, and `tests/bugs/core/annotated_tasks_in_a_list_are_refused.py`.
