# J125: a late bequest is never read

**Found by:** An independent tester.

**How it showed.** Both holders of a random future were cut off from the scheduler, given up, and then drained. They saved it in `--checkpoint-dir`. A third worker stayed. Their notes were not read, and the future's reader failed.

**Cause.** `Bequests.tick` looks for notes only while a member is silent, or after the scheduler has been absent or had no workers. A worker that was given up is no member. It should also look while any value is missing.

**Fix.** The scheduler also looks on each tick while any value is missing.

**Cost.** A listing of its folder on storage each second, meanwhile.

**Test.** `tests/bugs/operating/late_bequest_is_never_read.py`.
