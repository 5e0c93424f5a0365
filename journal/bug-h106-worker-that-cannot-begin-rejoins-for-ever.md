# H106: a worker that cannot begin rejoins for ever

**Found** beside H101, on a Python that lacks `os.memfd_create`.

**How it showed.** The worker joined, ran nothing, and joined again after each lease. Its supervisor saw a healthy process.

**Cause.** Only an `OSError` in making an incarnation ended the worker. The event loop merely logged any other.

**Fix.** Any error does, unless the worker has worked before.

**Cost.** None.

**Test.** `test_a_worker_that_cannot_begin_for_any_reason_says_so_and_leaves`.
