# V107: a module's open dataset is not the script's

**Found by:** An independent tester.

**How it showed.** The script converted a variable of a module's `xr.open_dataset(...)`, and tasks still read kelvin. If the import chose the newest file, tasks opened a later one.

**Cause.** An open dataset, file or database was described only by its class, so any of that class passed for it.

**Fix.** xarray's open objects have two digests (`module_values._as_local`). One is of their variables' names, shapes and sources, and a change to it must be sent or refused. The other is of what is loaded, which mere reading changes too, so that is sent only if it fits. And an executor refuses what its import opened from other files than the script's did, unless they are its own temporary ones, or namesakes of files that it cannot read.

**What was weighed.** Pickling the dataset for each submission would be simpler, but is slow for one of many files.

**Test.** `tests/bugs/analyst/modules_open_dataset_is_not_the_scripts.py`, `test_what_an_import_opens_must_be_the_scripts_file` and `test_an_open_dataset_may_be_read_and_a_change_to_it_is_sent_or_refused`.

**Cost.** Once the script has loaded part of such a dataset, each graph carries it, up to 32 MiB: with 28 MB loaded, a tester's 30 small graphs took 8 s, against under 3. A change in place to a larger one is still missed, which is listed under V85.
