# T87: a word in a column makes a graph wait for an unrelated write

**Found by:** An independent tester.

**How it showed.** While `results/a.zarr` was written, a groupby of a frame with the value "results" waited until that ended. A lone surrogate in an array's text could raise `UnicodeEncodeError` meanwhile. K6's last fix caused both.

**Cause.** Every text of a short array was taken for a path, and the folder above a target counts as reading it.

**Fix.** Text that no path can hold is passed over (`graph/writes/reads.py`). Taking a folder's bare name for a word was tried and undone. Another tester showed that a store's own name is such a folder too, so that its reader summed fill values.

Now a word without a slash, in an array or a column, counts only if the graph has code that could open it: the analyst's own, or a library's reader. A graph with such code still waits, since the word may then mean the folder.

**Tests.** `test_a_word_in_a_column_is_a_path_only_to_code_that_may_open_it`, `tests/bugs/client/word_in_a_column_waits_for_a_write.py`, and `targets_name_in_a_column_does_not_wait.py`.

**Cost.** None that we know of.
