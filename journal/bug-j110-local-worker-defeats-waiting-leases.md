# J110: a worker beside the scheduler defeats J105's fix

**Found by:** An independent tester.

**How it showed.** Three machines held an unseeded dataset, and an idle worker kept its link to the scheduler, as one on its machine would. The scheduler was cut off from the three for 22 s, and the dataset was lost for good.

**Cause.** `membership._should_wait` needs every worker to be silent, even one that holds nothing.

**Fix.** A worker that was given up now [brings such values back](taking-values-back.md), whoever else was heard.

**Test.** `tests/bugs/core/local_worker_ends_the_wait_for_cut_off_ones.py`.
