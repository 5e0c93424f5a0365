# H12: a saturated scheduler hardly reads uploads

**Found by:** An independent tester.

**How it showed.** With 200 workers busy, and a quarter of a processor for the scheduler, one trivial task with an argument of 160 MB was still waiting after 75 s.

**Cause.** Not traced. With as little processor and no other graphs, the upload arrives in time.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/liveness/busy_scheduler_does_not_read_uploads.py`, expected to fail. How long the upload takes depends on the machine, so it may also pass.
