# C8: a limit of 1,024 open files stopped workers and the scheduler

**Found by:** An independent tester.

**How it showed.** A worker left at 95 clients. The scheduler took no connection after 1,100 scatters. A value of over 4 GiB broke its worker, again and again.

**Cause.** Only a worker's values had a budget. Each large spool kept a file. A value that found no segment was copied into a message, which cannot hold 4 GiB.

**Fix.** Idle executors, callers, strangers and connections to peers each have a share of the limit (`descriptors.py`), and the oldest idle ones make way. A shortage ends the idle executors. Past a quarter of the scheduler's limit, spools share a file, whose space is given back by punching holes. A value of 1 GiB or more gets a segment whatever the budget, and inputs that cannot be sent are their task's crash.

**Test.** `test_many_clients_leave_a_worker_descriptors_to_work_with`, `test_any_number_of_spools_takes_a_share_of_the_descriptors` and `test_a_huge_value_has_a_segment_whatever_the_budget`.

**Cost.** At a limit of 1,024 a worker keeps 17 idle executors, not 64, and 85 connections to peers, not 256. The scheduler's connections still have no share of their own.
