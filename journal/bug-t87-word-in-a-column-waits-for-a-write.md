# T87: a word in a column makes a graph wait for an unrelated write

**Found by:** An independent tester.

**How it showed.** While `results/a.zarr` was written, a groupby of a frame with the value "results" waited until that ended. A lone surrogate in an array's text could raise `UnicodeEncodeError` meanwhile. K6's last fix caused both.

**Cause.** Every text of a short array was taken for a path, and the folder above a target counts as reading it.

**Fix.** In an array, the bare name of such a folder is taken for a word. Text that no path can hold is passed over (`graph/writes/reads.py`).

**Test.** `tests/bugs/client/word_in_a_column_waits_for_a_write.py`, whose `--folder` is expected to fail.

**Cost.** A graph that does mean that folder by such a word no longer waits, as before that fix. That is under K6. A word that is a target's own name still waits.
