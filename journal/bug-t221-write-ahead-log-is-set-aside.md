# T221: a lost reader takes the script's rows with it

**Found by** an independent tester.

**How it showed.** A task had a WAL database open, and only read it. The script committed 100 rows and closed its connection. The task was killed, and ran again. The table was empty, and nothing was raised. Rows that another task commits are safe.

**Cause,** by reading. The reader made the `-wal` and `-shm` files and had them open, so all their bytes count as its own. The manual lists the script's writes to an open file as not covered, but nobody sees that a reader writes.

**In 2cd11efb.** Right.

**Fixed.** By T220's rule: the `-wal` and `-shm` files are made beside an old file that is open for updating.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
