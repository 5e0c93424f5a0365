# V573: a task that sorts a persisted frame gets other partitions

**Found by** an independent tester, once, as a lead.

**How it showed.** A persisted frame was an argument of `submit`, and the task called `set_index`. The divisions were not the serial ones.

**Cause.** The task's copy kept the name that is made from its handles, and Dask seeds the sample with that. Only the client gave it [its serial name](bug-v4-divisions.md).

**Fix.** The copy travels with its serial token, and executors use that to choose divisions, as the client does.

**Cost.** The first submission that carries a persisted frame has its partitions digested.

**Test.** `test_a_task_sorts_a_persisted_frame_as_the_script_would` in `tests/client/test_unknown_ends.py`.
