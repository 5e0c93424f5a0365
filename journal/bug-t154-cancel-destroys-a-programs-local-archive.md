# T154: a cancelled task's program was killed in mid-update

**Found by** an independent tester, in [T148](bug-t148-cancelled-upload-still-replaces-its-object.md)'s fix. It was never released.

**How it showed.** A program read a local Zarr array, and was adding to a zip file when its task was cancelled. The archive was left unreadable.

**Cause.** Any socket or event loop counted as a possible upload, and Zarr has both.

**Fix.** Only a TCP socket counts, or the event loop of aiohttp or Arrow's S3. And no program is killed while one has a local file open to read and write: that loss would be sure, and the upload is a guess.

**Cost.** A program that does both can still complete its upload, which is left of T148.

**Test.** `tests/bugs/writers/cancel_destroys_a_programs_local_archive.py`. `test_a_program_that_has_local_work_to_save_unwinds`.
