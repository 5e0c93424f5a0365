# T147: a repeat reads the half file of a dropped collection's task

**Found by** an independent tester. It was never released.

**How it showed.** A script drops unfinished data from `persist(wait=False)`, and computes the same task again. The repeat takes the file that the dropped run is writing for whole.

**Cause.** Since T131's fix that run goes on. `BegunCore._concerns` leaves out a file that a current run began after the reader's graph was submitted.

**Still open.** Three fixes were weighed, and none was built. Changing `_concerns` is not enough, since a run learns what to watch only as it starts. Stopping the dropped run when a like graph comes brings T131 back. Holding that graph's `Start` would hang it behind a stuck task that has no handle. T131's fix stays, since losing a file that was being rewritten is worse.

**Test.** `tests/bugs/writers/dropped_persists_run_meets_its_repeat.py`.
