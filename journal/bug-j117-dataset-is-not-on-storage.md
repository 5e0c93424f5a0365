# J117: a dataset has no copy in --checkpoint-dir

**Found by:** An independent tester.

**How it showed.** With a `--checkpoint-dir`, both holders of a dataset were paused for a lease, and the dataset was lost. Storage had none of it. Two datasets that took 12 s to make had at most 7 of their 8 chunks there, and were lost when both workers were killed.

**Cause.** Only cuts of a running graph, loops of persists (`generations._on_complete`) and drains (`replication._save_stranded`) write packs. Nothing saves a persisted graph's outputs as it finishes or is published. So the option does not protect such data, though the known issues advise it for J105, J109 and J110.

**Fix.** With `--checkpoint-dir`, a dataset's chunks are saved there from the tick after it is published. Publishing does not wait for that, so hung storage holds nobody up.
Data that is only persisted is still held twice and not saved, since a loop would write every step. Pausing its workers no longer [loses it](taking-values-back.md), so the script now kills them.

**Cost.** Each dataset takes its size on that storage. If its pack is purged and its workers die, a reader waits two leases before it is made again.

**Test.** `tests/bugs/operating/checkpoint_dir_has_no_copy_of_a_dataset.py`.
