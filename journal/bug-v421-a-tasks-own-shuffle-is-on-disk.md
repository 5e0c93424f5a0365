# V421: a dataframe that a task computes for itself is shuffled in any order

**Found by** an independent tester.

**How it showed.** `groupby.apply` inside a task gave another answer on each run.

**Cause.** Only the client chose Dask's shuffle by tasks. An executor took the local default, on disk, which appends pieces as its threads finish.

**Fix.** The hooks that choose the method are in `shuffle_methods`, and act in executors too, for bags as well.

**Cost.** Such a shuffle is held in the task's memory, and not on its disk.

**Test.** `tests/bugs/found_in_0_4/clients/a_tasks_own_groupby_shuffles_on_disk_in_any_order.py`.
