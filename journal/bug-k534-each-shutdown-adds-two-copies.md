# K534: each shutdown adds two copies

**Found by:** An independent tester.

**How it showed.** Each time that the scheduler is stopped before its workers, `--checkpoint-dir` gains two more copies of every dataset, and keeps them until it is unpublished (7 copies after three shutdowns). The folder fills, and a later drain then has no room.

**Cause.** Both holders save values that are in a pack already, `storage.on_bequeathed` adds each pack, and nothing calls `delete_packs` for a finished graph.

**Open.**

**Script.** `tests/bugs/found_in_0_4/operator/each_shutdown_adds_two_copies_of_a_dataset.py`, run by hand.
