# H27: one late worker delays every large future

**Found by:** An independent tester.

**How it showed.** With two workers, one a second late, each link of a chain of 80 kB futures took 2 s.

**Cause.** Since the fix of K12, a result is not used until its second copy is confirmed, and the late worker was to take it.

**Fix.** In part. A copy now goes to a prompt worker if there is one. Where all the others are late, the wait remains: the order and its confirmation must both cross a late link, and a value that was read before then could be lost with one death, which is K12.

Being on another machine still counts for more than being prompt. At first it did not, and an independent tester lost both copies with one machine (`late_machine_leaves_both_copies_on_one.py`).

**Why it stays open.** These were thought through, and none was built.

| Option | Verdict |
|---|---|
| Do not wait for a late worker's copy | It brings K12 back exactly when the cluster is unwell. An overloaded scheduler calls every worker late |
| Let readers run at once, and hold back only the report | The client sends a call only once its inputs are reported, and an import is sealed. A loss would need a rollback across graphs, which does not exist |
| Upload the value to the scheduler instead | It only moves the limit on size, and loads the scheduler when it may be the cause |
| Have the holder order the copy and pass on its confirmation | It helps only if the link to the scheduler is late and those to peers are not, as in the test's script |

**Test.** `tests/sim/test_insurance.py` for three workers. `tests/bugs/liveness/one_late_worker_slows_every_future.py` has two, and is expected to fail.

**Cost.** None that we know of.
