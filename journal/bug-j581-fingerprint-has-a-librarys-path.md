# J581: a fingerprint can have the path of a library

**Found by:** The corpus of [J414](bug-j414-upgrade-changes-fingerprints.md), whose states were made by a Python in another folder.

**How it showed.** A dataset with a named tuple, whose class its task had made, could not be made again. The error blamed the task.

**Cause.** That class travels by value, with methods whose code and globals name `collections/__init__.py` by its whole path.

**Fix.** A result has such a path only from the folder in which the library is installed, and its reader puts its own folder in front (`values/library_paths.py`). So `authors` still knows the code for a library's. The whole path is an earlier form.

**Cost.** One look at the disk for each such file, in each process.

**Test.** `test_nor_does_a_class_or_function_that_a_library_has_made` in `tests/values/test_value_history.py`.
