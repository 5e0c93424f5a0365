# V88: a shipped package's own folder looks empty in tasks

**Found by:** An independent tester.

**How it showed.** A package given to `modules=` applied the corrections that it found by `Path(__file__).parent.glob("*.csv")`, or by `exists`. Tasks found none, and returned 20.0 for 21.5 with no error. Unshipped, it was right.

**Cause.** `runtime/executor/modules.py` imports shipped files from a zip archive in memory, so `__file__` is `/proc/PID/fd/N/...`. The data files are in the archive, but no path leads to them, and listings and tests swallow the error. By reading, `open` raises.

**Fix.** None yet.

**Test.** `tests/bugs/analyst/shipped_package_finds_no_files_beside_it.py`.
