# J8: a restart on a full spool disk failed saved jobs

**Found by:** An independent tester.

**How it showed.** A finished detached job with 60 MB of data was failed by a restart while `$TMPDIR` was full, and the failure was saved.

**Cause.** A restart copies each graph's data from the state to the spools, and a spool that found no room failed its graph, as for a new one.

**Fix.** The start waits until every spool is written or has found memory. If one has not, the scheduler refuses to start, and the state is kept.

**Test.** `test_a_start_without_room_for_the_spools_costs_nothing`.

**Cost.** The scheduler stays down until there is room, or it is given another `--spool-dir` or more `--spool-memory`. A start waits for the last 32 MiB of spools to be written.
