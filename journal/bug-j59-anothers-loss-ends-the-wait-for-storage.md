# J59: one value's being given up ended every other's wait for storage

**Found by:** An independent tester.

**How it showed.** Bob's repeatable future was given up after its two leases. Ada's random one was then first tried by a new worker, whose mount came 4 s late, and was written off at once.

**Cause.** The fix of H57 kept one clock for the whole cluster.

**Fix.** A wait is skipped only in the graph of the value that was given up and in its sources, and never on the word of a worker that joined within two leases (`safety/storage.py`).

**Test.** `tests/bugs/core/another_users_loss_ends_the_wait_for_a_mount.py`.

**Cost.** While workers keep joining, the steps of a chain whose packs have gone may each wait in turn again.
