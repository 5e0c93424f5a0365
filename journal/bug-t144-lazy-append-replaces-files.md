# T144: a lazy Parquet append replaces another's files

**Found by** an independent tester. Two `to_parquet(append=True, compute=False)` in one graph leave only one's rows. And one that fails, and is computed again after another append has returned, replaces that one's files. Neither raises. A serial run of the first case loses rows too, but the guarantees say that an append replaces no file.

**Cause.** `files._ParquetNames._first_number` counts the folder for each `Names` without the numbers that it has just given to another. It also keeps `Names.first` from the launch on, even if that graph wrote nothing and those names are now another's.

**Test.** `tests/bugs/writers/lazy_parquet_append_replaces_files.py`.
