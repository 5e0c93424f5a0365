# V88: a shipped package's own folder looks empty in tasks

**Found by:** An independent tester.

**How it showed.** A package given to `modules=` applied the corrections that it found by `Path(__file__).parent.glob("*.csv")`, or by `exists`. Tasks found none, and returned 20.0 for 21.5 with no error. Unshipped, it was right.

**Cause.** `runtime/executor/modules.py` imports shipped files from a zip archive in memory, so `__file__` is `/proc/PID/fd/N/...`. The data files are in the archive, but no path leads to them, and listings and tests swallow the error. By reading, `open` raises.

**Fix.** Each executor unpacks the archive (`executor/shipped.py`). A confined one has a folder in memory that only its own mount namespace shows. An unconfined one uses a temporary folder, which its worker removes. Writing there raises, since the file would be lost.

A module that the script has imported also gets the script's `__file__`, if tasks can read that file and its folder. So a lone module finds what lies beside it. On a confined worker without user namespaces the archive stays in memory, because other users' tasks could read or change anything in the temporary folder.

Each graph now also carries up to 500 names from the folders that its modules were shipped from. A task that tests for one of those beside the shipped copy, or lists it, raises (`shipped.refuse_look`). A file that the script lacks too is just absent, so optional ones still work. Shipping a lone module's whole folder could mean a home folder. Putting the names in the archive would have each new output import the modules again.

That left C code, and Python's `open` under an `except`. A socket in a file's place shows only what lies beside a module, and no error from the kernel makes `access` say anything but no.
So once a module is loaded without its own folder, the recorder stops at the executor's looks, and judges them by the hooks' rule (`executor/near_modules.py`). The run fails at its end. The kernel cannot tell an import's search from a task's, so the hooks hide those from it.
An archive in memory is now eight folders deep too. Where tracing is refused, [a module is given its own folder, or is refused](files-out-of-reach.md).

**Test.** `tests/bugs/analyst/shipped_package_finds_no_files_beside_it.py`, `test_a_shipped_module_finds_a_file_beside_it_or_raises` and `test_a_shipped_module_is_refused_only_what_lies_beside_its_original`. `test_no_look_near_a_module_misses_a_file` has C code and programs.

**Cost.** One more mount for each confined executor, and the unpacked size of what is shipped. Each submission with `modules=` lists those folders, and its tasks' looks at files are watched. An executor that has loaded such a module stops briefly at each later look.
