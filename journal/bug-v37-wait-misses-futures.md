# V37: `wait` returns at once for a dataframe of futures

**Found by:** An independent tester.

**How it showed.** `wait(dd.from_delayed(futures))` did not wait. The analyst reused the files, and the frame had the next batch's rows. Bags and `delayed` calls were alike.

**Cause.** A future was found only as a node of the graph. In those collections it is a key that a task reads.

**Fix.** The keys that tasks read are searched too (`client/futures/waiting.py`). That also serves `futures_of`, `cancel`, `progress` and `fire_and_forget`.

**Test.** `test_wait_finds_the_futures_that_a_collections_tasks_read` and `tests/bugs/client/wait_does_not_wait_for_a_frame_of_futures.py`.

**Cost.** None that we know of.
