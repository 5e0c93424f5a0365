# H105: workers run nothing on conda's Python

**Found by** an independent tester. af1c33f2 has it too.

**How it showed.** On conda-forge's Python 3.13.16, each worker printed an `AttributeError` as it joined, again and again, and nothing was computed. With the same names taken from another Python, a script that submitted one call was still waiting after 167 s.

**Promise.** Nothing stays stuck. Python 3.13 is supported, and `docs/from-dask.md` offers conda environments for `environment=`, which was not tried.

**Cause.** That build lacks `os.memfd_create`, `os.MFD_CLOEXEC`, `os.MFD_ALLOW_SEALING`, `os.pidfd_open`, `signal.pidfd_send_signal`, `fcntl.F_ADD_SEALS`, `F_SEAL_SEAL` and `F_SEAL_SHRINK`. `segments.unshrinkable_memory` raises first, within the handler of the worker's welcome. With those eight names supplied through `ctypes`, clusters ran on it.

**Fix.** It is [H101](bug-h101-condas-python-lacks-calls.md).

**Test.** `tests/bugs/operating/workers_run_nothing_on_condas_python.py`. It shows with the real build. Given another Python, it first takes those names away.
