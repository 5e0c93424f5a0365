# T11: a killed client's graph wrote into the rerun's table

**Found by:** An independent tester.

**How it showed.** The rerun returned, and rows of the first run arrived afterwards.

**Cause.** The wait for a lease was a timer in the dead client.

**Fix.** [The scheduler keeps the turn](turns.md) until the graph has ended, and a lease longer if it failed with writes that no fence can stop. A table's file has a fence too, which each write looks for before it begins.

**Test.** In `tests/faults/test_turns.py`: `test_a_killed_clients_rows_do_not_reach_the_next_table`.

**Cost.** After a client is killed, a rerun waits for a lease, and for two if the target is a table or remote.
