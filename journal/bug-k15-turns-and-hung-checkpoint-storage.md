# K15: waiting for a turn, and hung checkpoint storage

**Found by:** The developers, who wrote both down as limits.

**How it showed.** With a file system that never answers mounted over `--checkpoint-dir`, a new client's trivial task was still waiting after 65 s.

That large graphs on a crowded cluster took up to 133 s is from [runs of the chaos suite](audit-of-the-third-round.md#promise-4-on-a-saturated-cluster). It was not reproduced, nor tried, and has no test of its own. [H10](bug-h10-deep-debt.md) is a small case of a wait for a turn that passes 60 s.

**Cause.** A confined executor hides the checkpoints' folder before it runs anything, and waits for the storage to do so. A wait for a turn has no bound.

**Fix.** Not yet fixed. Three ways round the hung storage were weighed, and none was built:

- Starting the executor without hiding the folder would show its tasks everyone's checkpoints once the storage answers.
- Hiding the storage's whole mount point needs no answer from it. But a task that reads its own data there would then find none, which turns a wait into an error or a wrong answer.
- Mounting once, in a namespace that each executor copies, would be sound. It means splitting `runtime/confinement/mounts.py` in two stages, and does not help where there is only Landlock. That is the one to try.

**Test.** In `tests/bugs/test_admitted_waits.py`, expected to fail: `test_a_new_client_is_served_while_checkpoint_storage_hangs`. It needs root and FUSE.
