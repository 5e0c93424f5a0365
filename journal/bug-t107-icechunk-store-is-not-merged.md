# T107: a store to Icechunk that returns its values is not committed

**Found by** an independent tester. After `da.store(..., return_stored=True)`, the commit held zeros.

**Cause.** Such a store was left to workers because its tasks return their sessions, though nobody was going to merge those.

**Fix.** Workers make it only inside Icechunk's own calls that merge sessions. The client makes any other.

**Cost.** Those other stores pass through the client.

**Test.** `tests/bugs/writers/icechunk_store_with_return_stored_is_not_committed.py`.
