# J402: a drain loses what the staying workers have no room for

**Found by:** An independent tester.

**How it showed.** Two full workers refused a dataset's copies for 30 s, while the state's disk had room and got nothing.

**Cause.** The state's disk was used only if no worker accepted work, whether or not any took the values.

**Fix.** Each value is judged by itself. See [where a drain puts each value](where-a-drain-puts-each-value.md). The script then hung once in three runs: the values were restored evenly, also onto the two full workers, which could then run nothing. A value now goes to a worker that has room, if the planned one has none.

**Test.** `test_nothing_that_fits_somewhere_is_lost` and `test_values_are_restored_where_there_is_room`, and the tester's script by hand.
