# T69: a task could not read a version of a deleted object

**Found by:** An independent tester.

**How it showed.** An S3 object that was opened with `version_id=` raised `FileNotFoundError` in a task, though the client could read it.

**Cause.** The fix of [T57](bug-t57-pinned-version.md) set the version only after the latest had been opened.

**Fix.** It is given to the opening.

**Test.** `tests/bugs/writers/version_of_a_deleted_object.py`.

**Cost.** None that we know of.
