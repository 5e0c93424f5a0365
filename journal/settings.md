# What a Dask user takes for granted: calls, settings and annotations

Three things were silently different from Dask. `client.submit(pow, 2, 3)` returned `(pow, 2, 3)`.
Tasks ran with the worker's configuration, not the client's. And annotations that we do not honour
were dropped without a word. Of the 35 tests in `test_submit_calls.py` and `test_settings.py`, 34
failed before.

## Calls

A first argument that is callable, and no collection, is called. The call becomes a graph of one
task, a `functools.partial`, inside which no argument can be taken for a key or a task. Going through
`dask.delayed` would have computed collections among the arguments and rebuilt containers, which
Dask's own `submit` does not do.

The hard part is whose a keyword is. Those that Dask's `submit` takes are ours (`key`, `retries`,
`priority`, `pure`), or are refused (`workers`, `resources`, `actor`). `timeout` is the function's, as
in Dask, since `submit(fetch, url, timeout=5)` is common. `modules` and `detach` are ours, unless the
function could take them, when we refuse to guess.

## Settings

A serial run's tasks see every process-wide setting of their caller. We carry those of the libraries
that the lab uses, in the graph's preamble, so a task that is run again hours later sees the same.
An executor applies them when it turns to a graph whose settings differ from those in force. Setting
them around every task would have added to a loop that takes microseconds.

Dask, Zarr and xarray are sent whole, since a worker's own files or environment may have changed
what looks like a default. Applying them must not import xarray for a graph that never uses it, so an
import hook applies them as a task imports the library. For numpy, pandas and `decimal` only changes
are sent. Numpy's and `decimal`'s belong to a thread, so they are applied at once.

For a while pandas' were too, so that an option which it rejects could not break its import. We guessed
that changed options are rare. But importing `dask.dataframe` changes one, so every executor of such a
client imported pandas, as a test of preloading showed. Now pandas waits for its import, and is put back
in `sys.modules` if it refuses. Another early flaw lost the defaults which a task's import had added to
Dask's configuration, when the earlier one was restored.

That import is also the likely reason why `test_a_literal_that_exceeds_the_memory_limit_is_an_error_of_its_task` once ran out of
memory. Its literal and the worker's own memory pass the limit together, so an executor is stopped from 40 MB. With one pandas option
changed in the client, the executor took 53 MB before 370b4da, and a task that lasted until it was sampled failed so. It now takes 15 MB.

`timeit` of `settings.capture` gives 14 µs and 1.1 kB with only Dask imported, and 40 µs and 3.8 kB
with all six libraries. A graph of one task took about 2 ms with or without it, on a machine too busy
to show a difference of less than 0.5 ms.

## Annotations

Those in force at submission used to apply only to dataframes. On arrays and plain graphs they were
dropped, `at_most_once` included. They now apply to every task without its own, as in Dask
distributed. Any name that we do not honour, on a layer or in force, gives an `IgnoredOptionWarning`.
