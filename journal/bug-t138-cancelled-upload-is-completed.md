# T138: a cancelled task's upload was completed half written

**Found by** an independent tester, as a lead. It was never released.

**How it showed.** A task that was cancelled inside `with fsspec.open(url, "w")` replaced a whole object with what it had written so far. So did an append, and a write through `simplecache`.

**Cause.** A stopped run now unwinds, where it used to be killed, and fsspec completes an upload whenever its file is closed.

**Fix.** Once a run is unwinding, closing a file that was opened for writing before then sends nothing, and raises (`executor/cut_uploads.py`). What its clean-up opens is written as usual.
We do not call fsspec's `discard`, which on FTP and WebHDFS deletes the target. A close that only returned would let a thread go on to remove its local copy.

**Test.** `test_a_cancelled_upload_leaves_the_old_object` in `tests/faults/test_left_files.py`.

**Cost.** As after a kill, the parts of a large upload stay on the server. [T148](bug-t148-cancelled-upload-still-replaces-its-object.md) replaced the hooks on closing.
