# H92: a reader of part of a purged dataset hangs

**Found by:** An independent tester.

**How it showed.** As in J104, a dataset's chunks came from one record that held the time of its loading, and its pack was deleted after a drain. A reader of one chunk was still waiting after 90 s beside an idle worker. Reading the whole dataset freed it.

**Cause.** By reading: the changed record leaves the graph `is_in_doubt` until `lifecycle.settle` finds no outputs left. But the chunks that nobody reads stay `RESTORING` for ever (`storage._is_only_kept`).

**Fix.** While a graph is in doubt, all its outputs count as asked for.

**Test.** `tests/bugs/operating/part_of_a_purged_dataset_is_never_read.py`.
