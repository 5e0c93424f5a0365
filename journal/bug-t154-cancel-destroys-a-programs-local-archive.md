# T154: a cancel destroys a program's local archive

**Found by** an independent tester. af1c33f2 has it too. Unwinding had ended it, and T148's fix brought it back.

**How it shows.** A task's program reads a local Zarr array, and then adds to a local zip archive. The task is cancelled, and the archive cannot be opened, old members included.

**Cause.** `cut_uploads._may_upload` takes any event loop or socket for an upload, so the program is killed and never closes the archive. Zarr starts a loop for local stores too.

**Test.** `tests/bugs/writers/cancel_destroys_a_programs_local_archive.py`.
