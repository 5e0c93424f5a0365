# K536: replaced datasets stay in storage

**Found by:** An independent tester.

**How it showed.** A dataset that a nightly script updates from its last version (`override=True`) leaves every old version in `--checkpoint-dir` (9 to 11 copies after eight nights), with no fault. The folder fills, and a later drain then has no room.

**Cause.** The old graph stays as the new one's recipe, and its packs are deleted only by the rounds of `generations`, whose `_loop_of` follows one client.

**Open.**

**Script.** `tests/bugs/found_in_0_4/operator/replaced_datasets_stay_in_the_checkpoint_dir.py`, run by hand.
