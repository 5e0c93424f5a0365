# V97: an executor's shutdown leaves callbacks running

**Found by:** An independent tester.

**How it showed.** Done callbacks collected results inside `with client.get_executor()`. After the block their sum was 14, and with the standard library's pool 140.

**Cause.** `ClientExecutor.shutdown` waits with `concurrent.futures.wait`, which returns as a result is set, before its callbacks run in the fetchers' threads. The standard library joins those threads.

**Fix.** `shutdown` also waits until each future's callbacks have run, unless one of those calls it.

**Test.** `tests/bugs/client/executors_shutdown_leaves_callbacks_running.py`.

**Cost.** None.
