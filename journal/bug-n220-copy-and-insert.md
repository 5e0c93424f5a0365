# N220: a copy that is noted in a database is refused after a loss

**Found by** an independent tester.

**How it showed.** A task copied each file and then inserted its row in SQLite. After every kill it raised `UnfinishedFile`, naming files that were whole.

**Cause.** The update in place cannot be undone, so the rerun owes all the files. Nothing tells a finished one from a closed header (T116).

**In 2cd11efb.** Right.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
