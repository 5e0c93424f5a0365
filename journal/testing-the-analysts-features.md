# An independent test of the analysts' features

Retries, own environments, pinned graphs, datasets, debugging and several cores were tried on a scheduler and two confined workers of two slots,
with two analysts' own cluster files, workers' deaths and restarts. Buckets and real conda environments were not tried.

| Found | Cause | Now |
|---|---|---|
| After `set_index(...).to_parquet(...)` failed, `client.retry(error)` returned and wrote nothing. So did xarray's `to_zarr` with a lazy variable of objects, and `publish_dataset` | The error stood for the client's inner call, and the library had more to do | `CannotRetry` |
| For `ds.compute()` it gave a tuple of bare arrays, and for `x.persist()` a list | The same | It gives the call's value |
| `tuesday - monday` was zero, for two datasets of one recipe whose source had changed. So was a reader's own fresh load less a dataset | Dask names chunks by their recipe | Each dataset's chunks have new names |
| A reader of a `DataTree`, or of an object or closure that held `secret[:1]`, was sent all of `secret` | Dask finds no collections there, so none was persisted | The pickler finds them |
| A task raised in mid-write, and its retry skipped the half file and succeeded | The file's record ended at the suspension | It lasts as long as the graph |
| A rerun that takes another lock file is refused | It cannot be told from a result that is skipped | Open: N87 |

## Finishing a library's call

Making the call again would empty a writer's target, and its arguments are gone. Refusing every library's call would refuse `ds.compute()`.
So the stack at the failure is compared with a short list of calls that only shape a value, or end with their write. Any other is refused.

## What is as in Dask

Two plain `persist` calls of one recipe still have the same keys. A future's retry is a new graph, so like a new submission it finds a half file as it was left.
Work on persisted chunks could have been renamed instead of persisted as it is published, but that would lose its layers and their annotations.

## What held

Updates in place, appends, regions, random values that were lost before a retry, targets that others had rewritten, and upgraded environments gave the right answer or an error.
A dataset whose source changed before both its workers died was reported lost. With three failed jobs keeping 2 GB, another user's persist and sum of 720 MB took 0.46, 0.34 and 0.34 s, against 0.29 and 0.31 s.
Installing a missing library does not mend a job for a retry: the error says to submit it again.
