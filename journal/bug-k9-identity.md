# K9: sharing between results is lost

What this entry calls open now gives the serial answer, raises, or is a stated limit: see [copies that differ](copies-that-differ.md).

**Found by:** It was admitted in the documents.

**How it showed.** An object in two tasks' results reached their reader as two, as did a sentinel that a task made. `delayed(future)` was merged with another `Delayed` of its name.

**Cause.** Results are copies. Dask names `delayed(future)` by the future's key, which a user may have chosen.

**Fix.** For a chosen key, `delayed(future)` gets a name of its own, so the clash is seen and refused. A sentinel that a task makes is named after that task (`values/makers.py`), so it is one object to every reader and to the client, and has the same name when it is made again.

**Still open:** the identity of objects that can change, such as lists. Naming them in the same way would be wrong. A task may change its copy of an input and return it, while no other reader may see that change. A reader of both would then be given two different values under one name. Serially it gets the changed one twice, if it runs later, so there the serial answer and that promise exclude each other. We tried joining only unchanged copies, in a plain process. Each list and dictionary of an input was digested before the task, and named in its result if it was still the same. The test's reader then got one list. But no task can be known not to return its inputs, so all would pay: loading, filtering and saving 50,000 records took 1.4 s and not 0.19. A list that had been changed still arrived as two. So it was left out.

**Test.** `test_a_delayed_future_is_not_taken_for_a_delayed_of_its_name` and `test_sentinels_that_tasks_make_are_each_one_object`. `test_an_object_in_two_results_is_one_to_their_reader` is expected to fail for a list.

**Cost.** A sentinel in a result takes about 50 bytes more.
