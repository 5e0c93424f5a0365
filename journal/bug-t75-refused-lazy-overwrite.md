# T75: a lazy overwrite deleted the data set, and its graph was refused

**Found by:** A developer, who followed a tester's lead.

**How it showed.** `to_parquet(overwrite=True, compute=False)` in one of fsspec's transactions, or to `memory://`, emptied the folder. Computing it then raised.

**Cause.** The fix of [T62](bug-t62-refused-overwrite.md) left out `compute=False`, since another scheduler may run that graph.

**Fix.** If a client is Dask's scheduler and the path exists, the call is refused before it deletes anything.

**Test.** `tests/bugs/writers/refused_lazy_overwrite_deletes_first.py`.

**Cost.** It is refused even if you meant to compute it with another scheduler, or after the transaction. Make the call under `dask.config.set(scheduler=...)`, or outside the transaction.
