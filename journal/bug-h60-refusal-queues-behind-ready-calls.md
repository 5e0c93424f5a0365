# H60: a new call was not refused within 5 s of an outage

**Found by:** An independent tester, in a record of clients' requests.

**How it showed.** A hundred calls with different priorities had just become ready when the scheduler froze. A new `submit` was neither refused nor answered in 20 s.

**Cause.** Calls that have waited for inputs are never refused, but each batch of them waited 4 s to be accepted, on the thread that also refuses new calls.

**Fix.** After one silence the rest of those batches are left waiting at once, and calls that queued behind a silence are refused before anything else is sent (`client/futures/dispatcher.py`).

**Test.** `tests/bugs/writers/refusal_queues_behind_ready_calls.py`.

**Cost.** None that we know of.

**Again.** Another tester made one ready call of 300 MB, whose upload held that thread without limit. Queued calls are now refused as soon as a silence is noticed, and while an upload stands still and calls are queued, the scheduler is asked four times a second whether it is there. `tests/bugs/core/refusal_queues_behind_a_large_call.py` shows it.
