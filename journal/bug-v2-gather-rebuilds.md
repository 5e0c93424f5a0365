# V2: `gather` rebuilds results as other types

**Found by:** An independent tester.

**How it showed.** `gather` of a job, or of what `compute` gave, returned a set as a list and a `Counter` as a dict.

**Cause.** It walked its argument twice, and the second walk went into the results.

**Fix.** One walk, which never looks into a value. A container with no handle in it is returned as it is, and one with handles keeps its type.

**Test.** `test_gather_does_not_rebuild_a_result` and `test_gather_keeps_the_type_of_what_holds_futures`, in `tests/client/test_values_as_given.py`.
