# J7: one read error at start destroyed an intact state

**Found by:** An independent tester.

**How it showed.** One `EIO` while reading a snapshot set the whole state aside. One in a graph's data failed that job for good.

**Cause.** Any `OSError` or `MemoryError` was taken for damage. An unreadable mark was taken for no mark, which could let an old copy pass.

**Fix.** Only a missing file, a short one or a bad checksum is damage. On any other error the scheduler exits with one line, before it has written a step. The state's folder has its new epoch's name by then, since it must be claimed before it is read, but its files are as they were.

**Test.** `test_a_read_that_fails_stops_the_start_and_costs_nothing`, for each kind of file.

**Cost.** The scheduler stays down until it is started again on a disk that works.
