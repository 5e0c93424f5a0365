# H51: tasks that needed the one large worker fetched their inputs for ever

**Found by:** An independent tester.

**How it showed.** Two tasks of 240 MB of input, on links of 30 MB/s, had not run after 70 s, and 3.8 GB had been sent.

**Cause.** The fix of H40 asked such a worker for its whole queue every second, with the run that was fetching for its free slot.

**Fix.** It is asked for all only while every slot is executing (`policy/balance.py`).

**Test.** `tests/bugs/core/large_tasks_refetch_for_ever.py`.

**Cost.** None that we know of.
