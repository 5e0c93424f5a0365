# T38: a paused client destroyed a newer write when it woke

**Found by:** An independent tester.

**How it showed.** It renamed its netCDF draft over the newer file, and returned. One that was paused while it waited for its turn deleted the newer store.

**Cause.** The client's rename went through no fence, and a grant was believed however long it had lain unread.

**Fix.** The draft is renamed by way of the call's fence, and a previous file is not put back once that has gone. An old grant is asked about again. See [T25](bug-t25-paused-client-blocks.md).

**Test.** `tests/bugs/writers/paused_client_destroys_a_newer_write.py`, and `test_a_paused_call_changes_nothing_that_the_next_has_written` in `tests/faults/test_interrupted_calls.py`.

**Cost.** Such a call raises `GraphLost`.
