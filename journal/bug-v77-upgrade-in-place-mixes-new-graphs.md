# V77: after an upgrade in place, new graphs mix two versions

**Found by:** An independent tester.

**How it showed.** With one of two machines upgraded, every new graph returned values of both.

**Cause.** The launcher handed its cached versions to each replacement, and nothing compared an import with what its worker had reported.

**Fix.** The launcher looks again for each replacement. A task raises if a library on disk has another version than its worker reported.

**Test.** `tests/bugs/operating/upgrade_in_place_mixes_new_graphs.py`.

**Cost.** After an upgrade in place, even a cluster of one machine must be restarted before tasks can use that library.
