# T408: a rerun's `gunzip` ignores its input

**Found by** an independent tester.

**How it showed.** It said "has 1 other link", and the job returned 0 for 6.

**Cause.** The veil showed a file that was put back as a hard link.

**Fix.** A file that had one name is copied for the rerun, up to 1 GiB.

**Cost.** That copy, after a fault. A larger file is still a link.

**Test.** `test_a_rerun_of_gunzip_takes_its_input` in `tests/faults/test_repeating.py`.
