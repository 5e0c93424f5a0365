# J404: a second drain fills its space with duplicates

**Found by:** An independent tester.

**How it showed.** Two datasets needed 80% of `--drain-space`, and the second was lost when the pool was replaced again.

**Cause.** An irreplaceable value counted as unsaved unless its pack was from this very drain. So it was written again, ahead of new values, and half-superseded packs kept their room.

**Fix.** An earlier pack on the state's disk is read and checked, and takes no more room unless it is damaged. Values with no pack go first. See [where a drain puts each value](where-a-drain-puts-each-value.md).

**Test.** `test_a_second_drain_saves_only_what_is_new`, and the three tests after it.
