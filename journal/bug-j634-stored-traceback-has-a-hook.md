# J634: a stored fingerprint can have a frame of Tidegraph's

**Found by:** An independent tester.

**How it showed.** A dataset of 0.4.0 that held a caught error of `open` could not be made again after the upgrade.

**Cause.** Its stored fingerprint is of a traceback through the hooks on `open`, with that release's path and line numbers. The lines are still the same, so it was the path: the new release was installed beside the old.

**Fix.** A graph has its client's search path, if that client ran beside its scheduler. Each folder of it is tried as the former place of Tidegraph, of Python's library or of the installed packages. A test now holds the hooks to their lines, for an upgrade in place.

**Still open** for a graph that names no folders, if the upgrade has moved the libraries. Nothing that was stored has the old path, and to accept a value unchecked could mix two versions of it.

**Cost.** A few more tries for an old value that does not match.

**Tests.** `test_an_earlier_releases_libraries_may_have_been_where_its_client_says` in `tests/values/test_value_history.py`, and an expected failure after it. The script `upgrade_loses_a_dataset_with_an_error_of_open.py` needs 0.4.0, and is run by hand.
