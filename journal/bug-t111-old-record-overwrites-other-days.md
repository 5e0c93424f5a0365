# T111: an old record makes an append write over other days

**Found by** an independent tester. Failed days were dropped by hand, and a script with no client appended as many others. Appending the failed days then replaced those.

**Cause.** A repeat was known by the record's labels and the arrays' length alone.

**Fix.** The store's own coordinates in that stretch must all equal the call's. If not, the call is refused, and names the record. The advice for dropping a stretch now says to delete it.

**Cost.** A repeat reads those coordinates.

**Test.** `tests/bugs/writers/backfill_overwrites_newer_days.py`.
