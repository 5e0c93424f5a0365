# T19: two clients wrote one table at once

**Found by:** An independent tester.

**How it showed.** With different `$TMPDIR`s, both succeeded and their rows were mixed.

**Cause.** The claim on a table was a private folder in the client's own temporary folder.

**Fix.** [The scheduler grants the turn](turns.md). A table is known by its database and name, whoever connects and how. For other clusters, a table's file is claimed in its own folder, and the rest in `/tmp`, where every user can read the claim.

**Test.** In `tests/faults/test_turns.py`: `test_clients_with_their_own_temporary_folders_take_turns`.

**Cost.** Tables of one name, in databases of one name on different servers, take turns needlessly.
