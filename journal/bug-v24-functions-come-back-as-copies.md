# V24: a notebook's function in a value runs with old globals

**Found by:** An independent tester.

**How it showed.** A model that held a function of the script came back from a task, or was persisted. A later cell changed a global, and the model went on using the old value. A dictionary keyed by that function did not find it.

**Cause.** Classes were matched with the analyst's own, but cloudpickle rebuilds a function over a copy of its globals.

**Fix.** A function that comes back to its client is the one that was sent, if that has a name, or else is rebuilt over the script's globals (`values/scripts.py`). In kept data it is given the small and plain globals that have changed since.

**Still open** if it travelled with a global that is not small and plain, such as an array or a model. The task may have changed that in place, and then the copy is what a serial run would have, so attaching every function would make right code wrong. Nor does kept data see a helper function that was defined again. These are listed under K9.

**Test.** `test_a_scripts_function_in_a_value_has_its_globals_as_they_are` and `tests/bugs/client/notebook_functions_come_back_as_copies.py`.

**Cost.** Sending a script's function looks through the small globals that it names.
