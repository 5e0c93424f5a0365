# N96: a retry is refused once the missing library is installed

**Found by:** An independent tester.

**How it showed.** The retry raised that the library had changed since the job was submitted.

**Cause.** As in [J93](bug-j93-new-worker-fails-older-graphs.md).

**Fix.** The same.

**Test.** `tests/bugs/operating/retry_after_installing_a_library_fails.py`.

**Cost.** The worker must have been started after the installation.
