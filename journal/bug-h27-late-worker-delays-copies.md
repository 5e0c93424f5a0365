# H27: one late worker delays every large future

**Found by:** An independent tester.

**How it showed.** With two workers, one a second late, each link of a chain of 80 kB futures took 2 s.

**Cause.** Since the fix of K12, a result is not used until its second copy is confirmed, and only the late worker could take it.

**Fix.** Open. Not waiting would bring K12 back for that time, which was worse. On larger clusters, the choice of a worker for the copy could pass over late ones.

**Test.** `tests/bugs/liveness/one_late_worker_slows_every_future.py`, expected to fail.

**Cost.** None that we know of.
