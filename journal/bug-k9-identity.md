# K9: sharing between results is lost

**Found by:** It was admitted in the documents.

**How it showed.** An object in two tasks' results reached their reader as two. `delayed(future)` was merged with another `Delayed` of its name.

**Cause.** Results are copies. Dask names `delayed(future)` by the future's key, which a user may have chosen.

**Fix.** For a chosen key, `delayed(future)` gets a name of its own, so the clash is seen and refused.

**Still open:** identity between results. It would need a name for every object that a task reads or returns, as arrays have. That cannot be added to lists or dictionaries without a table of every decoded object, and was not built.

**Test.** `test_a_delayed_future_is_not_taken_for_a_delayed_of_its_name`. `test_an_object_in_two_results_is_one_to_their_reader` is expected to fail.
