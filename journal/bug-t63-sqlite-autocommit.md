# T63: `to_sql` made no table through SQLite's `autocommit=True`

**Found by:** A developer, who followed a tester's lead.

**How it showed.** On Python 3.12, with that in `connect_args`, the write raised `no such table`. A serial run wrote it.

**Cause.** The fix of [K5](bug-k5-late-writes-without-a-fence.md) begins a transaction before `DROP TABLE` and `CREATE TABLE`. Such a connection's `commit` does nothing, so both were undone as it closed.

**Fix.** On such a connection that transaction is committed as soon as its statement has run.

**Test.** `test_a_table_is_written_through_a_connection_that_commits_by_itself` in `tests/client/test_changed_targets.py`. Before Python 3.12 it imitates such a connection.

**Cost.** None that we know of.
