# V88: a shipped package's own folder looks empty in tasks (partly open)

**Found by:** An independent tester.

**How it showed.** A package given to `modules=` applied the corrections that it found by `Path(__file__).parent.glob("*.csv")`, or by `exists`. Tasks found none, and returned 20.0 for 21.5 with no error. Unshipped, it was right.

**Cause.** `runtime/executor/modules.py` imports shipped files from a zip archive in memory, so `__file__` is `/proc/PID/fd/N/...`. The data files are in the archive, but no path leads to them, and listings and tests swallow the error. By reading, `open` raises.

**Fix.** Each executor unpacks the archive (`executor/shipped.py`). A confined one has a folder in memory that only its own mount namespace shows. An unconfined one uses a temporary folder, which its worker removes. Writing there raises, since the file would be lost.

A module that the script has imported also gets the script's `__file__`, if tasks can read that file and its folder. So a lone module finds what lies beside it. On a confined worker without user namespaces the archive stays in memory, because other users' tasks could read or change anything in the temporary folder.

**Still open** for a lone module whose original tasks cannot read, and for a package and numba's cache without user namespaces. Shipping a lone module's whole folder could mean a home folder, and raising at every look would refuse a module that tests for an optional file.

**Test.** `tests/bugs/analyst/shipped_package_finds_no_files_beside_it.py`, and `test_a_shipped_module_finds_a_file_beside_it_or_raises`, which is expected to fail once the original has moved.

**Cost.** One more mount for each confined executor, and the unpacked size of what is shipped.
