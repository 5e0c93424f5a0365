# J121: a new worker is offered no refused copies

**Found by:** An independent tester, when `tests/outside` would not excuse a lost dataset (seed 108).

**How it showed.** A dataset lost one holder, and the only other worker had no room. An empty worker joined a minute later, and was not asked. The last holder was killed 5 s after that, and the dataset was lost.

**Cause.** After ten refusals, `limits._try_copies_again` pauses for a time that doubles up to 60 s, and a join does not end it. `_restore_copies` would, but only if the whole cluster's load has halved.

In the run that found it, a drain also let go of its copy after 3.5 s of its grace, since `keeping.may_leave` counts the same ten refusals.

**Fix.** A worker's joining ends the pause. A drain also clears the count of refusals, so that its worker tries again before it leaves.

**Test.** `tests/bugs/liveness/new_worker_is_offered_no_copies.py`.
