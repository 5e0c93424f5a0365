# T114: an unfinished Zarr append reads as fill values

**Found by** an independent tester, who rejected it as a limit. After a lazy append failed, or its client was killed, readers took the longer array's fill values for data.

**Cause.** [The append's record](unfinished-appends.md) stopped only the next append.

**Fix.** Every array of the append has a copy of the record. A read, in a task or beside an open client, raises if it takes part of that stretch from a chunk in which the stretch is all fill (`graph/writes/unfilled.py`).
Raising only for an absent chunk would miss a daily append into a chunk that exists. Refusing to open the store would keep readers from its old part, even during a sound append.

**Cost.** A `stat` for each local read. On remote storage, one listing for each array and process every 10 s, and a record that appears within those can be missed. An append writes a small file for each array, and not one in all.
A chunk that is rightly all fill is refused while the record stands. A program with no client still sees fill values, and so does a reader that may not list the store.

**Test.** `test_what_an_append_has_not_filled_is_not_read_as_data`.
