# V24: a notebook's function in a value runs with old globals

What this entry calls open now gives the serial answer, raises, or is a stated limit: see [copies that differ](copies-that-differ.md).

**Found by:** An independent tester.

**How it showed.** A model that held a function of the script came back from a task, or was persisted. A later cell changed a global, and the model went on using the old value. A dictionary keyed by that function did not find it.

**Cause.** Classes were matched with the analyst's own, but cloudpickle rebuilds a function over a copy of its globals.

**Fix.** A function that comes back to its client is the one that was sent, if that has a name, or else is rebuilt over the script's globals (`values/scripts.py`). In kept data it is given the small and plain globals that have changed since.

At first that left out any function with a global that is not small and plain, such as an array or a model, since its task may have changed that in place. Now an executor takes a digest of such a global when it arrives (`values/digests.py`), and again if a function that can reach it leaves in a result. The client takes one too, so kept data is given arrays, models and helper functions that have changed. One that does not fit in 2 MiB is replaced by an object that raises when it is used.

**Still open** in three cases:

- A global with over 1 MiB of Python objects. A digest takes about as long as loading it, and every call would pay that for the few that return a function. We tried it without the limit. The function then saw the change, but each call of a `map` that named a dictionary of 500,000 items took 0.46 s and not 0.21.
- In kept data, a change in place to that or to over 64 MiB of arrays. The client cannot tell which data holds a function, so it would read them all for every graph that reads any. Without the limits, each reader of a future waited 0.7 s and not 6 ms for that dictionary, and 70 ms and not 12 for an array of 400 MB. Binding the name again is seen.
- A global that the result also holds. The function keeps that copy, so that a change through the result still reaches it. We tried attaching it to the script's global instead, and it then missed such a change, which is as wrong. Both are right only if the result holds the script's own object, which is [K9](bug-k9-identity.md).

**Test.** `test_a_scripts_function_in_a_value_has_its_globals_as_they_are`, `test_so_it_has_those_that_are_arrays_models_or_functions` and `tests/bugs/client/notebook_functions_come_back_as_copies.py`. `test_a_function_that_comes_back_sees_a_very_large_global` and `test_a_function_sees_a_global_that_came_back_with_it` are expected to fail.

**Cost.** A script's function is slower to send and to load, by a digest of its globals. In one run, each call of a `map` that named a forest of 50 trees took 4 ms and not 1.6, and one with a 16 MB array 3.3 ms and not 2.8. A graph that reads kept data waits while the client looks at such globals: 7 ms with those two and four more.
