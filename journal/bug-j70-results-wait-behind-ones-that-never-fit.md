# J70: results that did not fit kept another job's from being saved

**Found by:** An independent tester gave the lead, and a developer reproduced it.

**How it showed.** Two detached jobs finished while the disk was short. Room was freed for the small one, yet its results were never saved, and went with their worker.

**Cause.** An attempt counted its bytes as promised before it knew that they fitted. Once both jobs tried again in the same tick, they always did, and the large one's bytes counted against the small one each time.

**Fix.** Bytes are promised only once they fit beside those of the writes that are under way (`sessions/shelves.py`).

**Test.** `tests/scheduler/test_room_for_results.py`, and `tests/bugs/operating/results_wait_behind_ones_that_never_fit.py`, which showed it in about half of its runs.

**Cost.** None.
