# J581: a fingerprint can have the path of a library

**Found by:** The corpus of [J414](bug-j414-upgrade-changes-fingerprints.md), whose states were made by a Python in another folder.

**How it showed.** A dataset with a named tuple, whose class its task had made, could not be made again. The error blamed the task.

**Cause.** That class travels by value, with methods whose code and globals name `collections/__init__.py` by its whole path.

**Open.** The path is also how `authors` tells a library's code from an analyst's, so it cannot simply be shortened, as a traceback's is.

**Test.** An expected failure in `tests/values/test_value_history.py`.
