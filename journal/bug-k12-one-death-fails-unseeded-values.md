# K12: one death failed a value that drew unseeded numbers

**Found by:** The documents.

**How it showed.** The documents admitted it. Killing the holder of a persisted value or a large future failed it, even if nobody had read it.

**Cause.** A value is sealed once it is reported done, since its user may then change the files that it read. It had one copy, and a new draw cannot be told from a changed file.

**Fix.** `core/scheduler/safety/doubling.py`: every output of a persisted graph, and every large result of a future, is copied to a second worker. It is neither imported nor reported until that copy is confirmed, and a copy that is lost is replaced. The wait ends if no worker can take the copy, three refuse it, or none is confirmed for a lease. A full worker gives up its second copies before any work is ended. `--checkpoint-seconds=0` turns this off.

We considered copying only what may differ. But a task can draw from the clock, a subprocess or a library of its own, so nothing shows which those are.

**Test.** `test_a_random_value_that_nobody_has_read_survives_one_death`, in `tests/bugs/test_admitted_losses.py`.

**Cost.** Persisted data takes twice the memory or spill space, and crosses the network once more before `persist` returns. Each link in a chain of large futures waits for a copy. Losing both workers at once still fails such a value.

**After testing the fix.** An independent tester found that copies which a full worker gave up were never made again, so one death much later lost the data. They are now made again once the cluster has clearly more room (`second_copies_never_come_back.py`). H27 and N30 are costs of these copies.
