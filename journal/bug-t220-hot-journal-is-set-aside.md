# T220: a hot journal is set aside

**Found by** an independent tester.

**How it showed.** A module kept its SQLite connection with `functools.cache`. A later task was killed in `update t set n = n * 10`, and ran again. 41,819 of 50,000 rows held 100, the rest 10, and nothing was raised.

**Cause,** by reading. The run did not open the database, so its log has only the new `-journal`. Undoing sets that aside, and SQLite never rolls back the pages that it had spilled.

**In 2cd11efb.** Right.

**Fixed.** A file that a run makes for updating, beside an old one that its executor has open for updating, is noted as anybody's. While it is there, the run is not undone, and the database rolls itself back.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
