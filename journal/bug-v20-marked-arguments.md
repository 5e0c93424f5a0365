# V20: `at_most_once` replaces a function's callable arguments

**Found by:** An independent tester.

**How it showed.** Under the annotation, a model that was passed to `map_partitions` had lost its attributes, and `how is np.mean` was false.

**Cause.** The fix of K11 marked everything callable that a dataframe's method was given.

**Fix.** Only the parameters that Dask calls are marked. A class that is given as the function is now marked too.

**Test.** `test_a_dataframes_function_is_given_its_arguments_as_they_are` and `test_the_mark_is_kept`.
