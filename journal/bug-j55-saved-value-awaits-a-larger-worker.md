# J55: a saved value was thrown away while only smaller workers were there

**Found by:** An independent tester.

**How it showed.** The large worker drained a future of 200 MB to storage. The next large one came 40 s later, and the future had failed, though nobody had asked for it.

**Cause.** A saved value that no worker could hold was given up after two leases, so that its task would say what was wrong.

**Fix.** For a finished future or persisted value, those two leases begin only when somebody asks for it (`safety/storage.py`).

**Test.** `tests/bugs/core/saved_value_awaits_a_larger_worker.py`.

**Cost.** None that we know of.
