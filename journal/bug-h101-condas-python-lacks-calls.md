# H101: calls hang on conda-forge's Python 3.13

**Found by:** An independent tester, and again by another, as H105.

**How it showed.** A worker raised `AttributeError` for `os.memfd_create` each time it joined, and no call ever ran.

**Cause.** That Python is built against an old C library. It has no `memfd_create`, seals, `pidfd_open`, `pidfd_send_signal` or flags for `preadv`, though the machine has them all. We found these by looking up, in that Python, every name that the source takes from `os`, `fcntl`, `signal`, `socket`, `mmap`, `select`, `resource`, `time` and `errno`.

**Fix.** `kernel.py` makes the first four through the machine's C library, on every Python. A read that must not wait is taken for a miss of the page cache, so a thread does it.

**Test.** `tests/bugs/operating/workers_run_nothing_on_condas_python.py`. `test_a_python_that_was_built_for_old_systems_runs_graphs` takes those names away. Its script was also run on conda-forge's 3.13.16.

**Cost.** On such a Python each read of a spilled value goes through a thread.
