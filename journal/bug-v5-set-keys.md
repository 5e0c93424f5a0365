# V5: a merge on frozensets loses rows

**Found by:** An independent tester.

**How it showed.** Keys that the client made did not meet equal ones that tasks made.

**Cause.** Dask hashes a key's text. A client's set of strings keeps the client's order, and a task's has that of another hash seed.

**Fix.** For a client whose seed is not the executors', every frozenset in a key is built anew from its sorted members before it is hashed, at any depth (`values/set_keys.py`). Bags' groups likewise. Changing only the client's sets would not do: where members collide, the order depends on how the set was built, which cannot be told.

**Test.** `test_equal_sets_meet_whether_the_client_or_a_task_made_them`.

**Cost.** For such a client, a set whose members collide may go to another partition than in a serial run with `PYTHONHASHSEED=0`, so rows may come in another order. Keys of mixed Python objects are looked at one by one.
