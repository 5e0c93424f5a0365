# H100: an import waits for a run that is left to finish

**Found by:** CI.

**How it showed.** Beside a task of dropped persisted data, an unrelated task stood still in `import dask` until that one ended.

**Cause.** The first run had imported Dask too, and so had found some paths missing. Those were guessed to be its outputs, and any task that looks at one waits for a finishing run.

**Fix.** What an installed library misses as it is imported is no guess. Nor is what it later misses among software, or under a name for settings, such as `.toml`. Any other path that it misses may be an output, so a look at that waits until the run ends. At first a library's script that `runpy` ran was taken for an import, and its half-written output was skipped.

**Test.** `test_no_graph_waits_for_dropped_data_with_which_it_shares_only_words`, in `tests/client/test_stopping.py`, with `test_no_task_waits_for_dropped_data_over_a_librarys_missing_settings`, and `test_so_it_is_in_an_installed_script_that_runpy_runs`.

**Cost.** If a library tests for a file with such a name and then writes it in C, a lost run's half of it goes unnoticed, as in T116.
