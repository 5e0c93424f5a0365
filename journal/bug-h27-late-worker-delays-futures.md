# H27: one late worker delays every large future

**Found by:** An independent tester.

**How it showed.** With two workers, one a second late, each link of a chain of 80 kB futures took 2 s.

**Cause.** Since the fix of K12, a result is not used until its second copy is confirmed, and the late worker was to take it.

**Fix.** In part. A copy now goes to a prompt worker if there is one. Where all the others are late, the wait remains: the order and its confirmation must both cross a late link, and a value that was read before then could be lost with one death, which is K12.

Being on another machine still counts for more than being prompt. At first it did not, and an independent tester lost both copies with one machine (`late_machine_leaves_both_copies_on_one.py`).

**Test.** `tests/sim/test_insurance.py` for three workers. `tests/bugs/liveness/one_late_worker_slows_every_future.py` has two, and is expected to fail.

**Cost.** None that we know of.
