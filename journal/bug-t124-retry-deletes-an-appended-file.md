# T124: a retry deleted an archive that had the only copies

**Found** by an independent tester. A task added each input to a new HDF5 file and removed it. After a passing error, its retry returned two of six.

**Cause.** Any unclosed new file was taken to be repeatable.

**Fix.** Before a run removes or moves a file that it did not make, the scheduler hears that its open files must never be set aside. A rerun then writes to them again, or fails and names them. Inputs that a program or a database consumes are not seen.

**Test.** `tests/bugs/writers/retry_deletes_an_appended_file.py`.
