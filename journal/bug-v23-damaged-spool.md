# V23: a flipped bit in the spool gave a wrong answer

**Found by:** An independent tester.

**How it showed.** One bit changed in a spool file. A finished detached job was then collected with another sum, and a graph computed with a changed array.

**Cause.** Spools had no checksums, and what was read from them got a fresh one on its way out.

**Fix.** Each page of a spool has a checksum in memory. A mismatch is a read error, which is treated as in [J29](bug-j29-spool-read-error.md). A restart fills the spool again from the state.

**Test.** `tests/bugs/core/damaged_spool_gives_a_wrong_answer.py`.

**Cost.** Eight bytes of memory for each 4 kB on disk, and reads are of whole pages.
