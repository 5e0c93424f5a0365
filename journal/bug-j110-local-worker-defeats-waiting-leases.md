# J110: a worker beside the scheduler defeats J105's fix

**Found by:** An independent tester.

**How it showed.** Three machines held an unseeded dataset, and an idle worker kept its link to the scheduler, as one on its machine would. The scheduler was cut off from the three for 22 s, and the dataset was lost for good.

**Cause.** `membership._should_wait` needs every worker to be silent, even one that holds nothing.

**Fix.** A worker that was given up now [brings such values back](taking-values-back.md), whoever else was heard.

**Test.** `tests/bugs/core/local_worker_ends_the_wait_for_cut_off_ones.py`.

**A race that CI found later.** Both scripts failed once on a crowded machine. A returning worker is listed as soon as it joins, but offers its values only at its first ping, and a reader that came between had them made again. Now nothing is given up while a worker has yet to answer once, for up to five ticks. `test_a_reader_waits_for_the_first_word_of_a_worker_that_has_just_returned` shows that race in the simulator. CI kept no event log, so that it was this race is likely, and not proven.
