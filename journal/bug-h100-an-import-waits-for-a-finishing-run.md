# H100: an import waits for a run that is left to finish

**Found by:** CI.

**How it showed.** Beside a task of dropped persisted data, an unrelated task stood still in `import dask` until that one ended.

**Cause.** The first run had imported Dask too, and so had found some paths missing. Those were guessed to be its outputs, and any task that looks at one waits for a finishing run.

**Fix.** What an installed library misses as it is imported is no guess. A library's later look at such a path can still wait.

**Test.** `test_no_graph_waits_for_dropped_data_with_which_it_shares_only_words`, in `tests/client/test_stopping.py`.
