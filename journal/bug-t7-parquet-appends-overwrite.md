# T7: a Parquet append overwrote an earlier one

**Found by:** An independent tester.

**How it showed.** Both succeeded, if the first was detached or the path was a `file://` URL.

**Cause.** Dask numbers the files when it is called. That call waited only for its own process, by a prefix of the path's text.

**Fix.** The call holds [the scheduler's turn](turns.md) at the data set's real path or plain URL. With `compute=False` the files are counted again in the graph's turn, and it is planned again if there are more. If it has read a `_metadata` file that is out of date by then, it is refused.

**Test.** In `tests/faults/test_turns.py`: the first three.

**Cost.** Two more listings for each append.
