# T144: a lazy Parquet append replaces another's files

**Found by** an independent tester. Two `to_parquet(append=True, compute=False)` in one graph leave only one's rows. And one that fails, and is computed again after another append has returned, replaces that one's files. Neither raises. A serial run of the first case loses rows too, but the guarantees say that an append replaces no file.

**Cause.** `files._ParquetNames._first_number` counts the folder for each `Names` without the numbers that it has just given to another. It also keeps `Names.first` from the launch on, even if that graph wrote nothing and those names are now another's.

**Fix.** A graph's appends to one data set are numbered together, in the order of their calls. With `_metadata`, each would leave out the other's files, so they are refused.
A failed append notes which of its names exist, and is refused if it is computed again after another of them has been written. Numbering it afresh would double its rows if that write was its own retry.

**Cost.** A listing when an append fails.

**Other programs.** Another script of the cluster waits until that listing is over. But a program without Tidegraph takes no turn, so a file that it adds at any time during the append passed for the append's own. Now the repeat replaces none of those files. It compares each with what it would write, and raises if they differ: `test_a_failed_append_replaces_no_file_that_was_added_while_it_ran`.
A mark in the file would change its bytes, and not all storage has attributes. So a repeat whose own partition comes out differently is refused too, until its user removes the file that the error names.

**Test.** `tests/bugs/writers/lazy_parquet_append_replaces_files.py`.
