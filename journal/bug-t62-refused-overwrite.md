# T62: an overwrite that was refused had deleted the data set

**Found by:** An independent tester.

**How it showed.** `to_parquet(overwrite=True)` in one of fsspec's transactions raised, and left neither the old files nor the new.

**Cause.** Dask empties the folder before it builds a graph, and the refusal of [T55](bug-t55-transactions.md) looked only at the graph. So did that of `memory://`.

**Fix.** Both are made before the call, if a client is going to run it.

**Test.** `tests/bugs/writers/refused_overwrite_deletes_first.py`.

**Cost.** None that we know of.
