# N3: another analyst's input failed a small task as out of memory

**Found by:** An independent tester.

**How it showed.** On a worker of 1 GB, one analyst's task held 0.8 GB of inputs. Another's, which needed 0.2 GB, was killed three times and failed. Four tasks that each fitted alone did the same.

**Cause.** The largest executor was killed, and that was counted against its task, whoever held the rest of the memory.

**Fix.** A run is blamed only if it and its inputs pass the limit, or if nothing else holds much. Otherwise it is reported as `CROWDED`, which is no strike, and its next runs are *senior* (`core/worker/crowding.py`). A senior run waits for the runs that were there before it, and is handed back meanwhile in case another worker has room. Once it runs, the queue and its neighbours make way, so each such kill leads to progress. They make way for an `at_most_once` run too. Only in a crowd of those is one killed, and its graph then fails as for any other fault. Cached arguments are dropped before anyone is killed.

The first version waited without bound for any neighbour larger than a bare interpreter. A second tester showed that a task which was too large then never failed while another slept beside it. So the wait now ends after 10 s, unless those runs hold a quarter of the worker's memory. And a running neighbour is spared for a second, in which a task that is still growing shows that it would not fit alone (`scenarios/sleeping_neighbour_is_not_waited_for.txt`, and `tests/bugs/liveness/task_short_of_memory_waits_for_a_sleeping_neighbour.py`).

Pausing the whole worker for such a task was rejected, since other users would have had no slot for as long as its longest task ran.

**Test.** `scenarios/crowded_run_waits_its_turn.txt`, `scenarios/juniors_make_way.txt`, `scenarios/crowd_makes_way_for_at_most_once.txt` and `tests/bugs/isolation/neighbours_input_fails_small_task.py`. The simulator now objects to a strike for a run that would have fitted without a large neighbour.

**Cost.** A task that is truly too large may run once more before it fails, and a neighbour may be restarted for it. It does wait for neighbours that hold much, however long they take. The worker may be a quarter over its limit for that second. Values that cannot be spilled because the disk is full still count against whichever task is running. The protocol has a new kind of failure and a new flag.

**Found by the simulator, after the fix.** Runs that were handed back for a senior one came again at once, and were loaded and handed back in a tight loop (seed 1012). While that run lasts, they now wait without loading anything.
