# N148: an import's own file is refused

**Found by** an independent tester.

**How it showed.** A module opened `cache_UUID.db`, or its own copy of a netCDF file. Every task raised `GraphError`. So did those that read an open dataset's old variable, once the script had added one of 48 MB.

**Promise.** The answer of a serial run (B1).

**Cause.** V107's fix refuses what an import opened from another path, unless that is temporary or has the process's id. A dataset is sent or refused as a whole.

**In af1c33f2.** It is right there, so this is a regression.

**Fix.** A file whose name rests on a random id or the time, or that is in a `.cache` folder, may be the executor's own.

**Still open** for the added variable. Giving tasks the dataset without it would be silently wrong for one that goes through all its variables. `test_a_task_may_read_an_open_dataset_to_which_much_has_been_added` is expected to fail.

**Test.** `tests/bugs/analyst/imports_own_file_is_refused.py`.

**Since.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.
