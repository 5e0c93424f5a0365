# J145: `to_bag` ran a marked function twice

**Found by:** An independent tester.

**How it showed.** `dask.compute(frame, frame.to_bag())` called a function that was marked `at_most_once` twice for each partition, with no fault. So did two bags, two arrays or two lists of delayeds from one frame. A serial run does the same. Of 20 forms that were tried serially, 7 did so for this cause, and `to_bag().compute()` alone did not.

**Cause.** Those methods optimise the frame by itself, which fuses the marked step with its reader. Each collection then has a copy, within tasks of different keys.

| Option | Verdict |
|---|---|
| Keep Dask from fusing marked steps | It changes a persisted frame's keys, and so the divisions of a later sort |
| Refuse the graph | It is an ordinary program |
| Take the step out of the fused tasks at submission | Chosen. A fused task keeps its steps' keys, so copies are known by their key (`graph/dask/shared_marks.py`) |

A step before it that something else reads is taken out too, or a random input would be drawn twice.

**What is not changed.** `set_index`, and `to_dataframe` without `meta=`, compute their input in a graph of their own to look at it. That is a second computation, as if the script had called `compute` twice. The manual says to persist first.

**Test.** `tests/client/test_shared_marks.py`.
