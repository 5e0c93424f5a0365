# N18: a backup went to a worker too small for it

**Found by:** An independent tester.

**How it showed.** A worker with 300 MB took a copy of 600 MB, and was killed for it each time that it joined.

**Cause.** Room only broke ties between buddies.

**Fix.** No copy is ordered that is larger than its worker, and nothing waits for one.

**Test.** The script is in `tests/bugs/core/`.

**Cost.** None that we know of.
