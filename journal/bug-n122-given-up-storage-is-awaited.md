# N122: given-up storage is still awaited

**Found by:** An independent tester.

**How it showed.** `--checkpoint-dir` was lost, and the operator ran `tidegraph give-up` on it. A finished, deterministic detached job that no worker still held then raised `ClusterError` when it was collected, and was not made again.

**Cause.** `Shelves._open` counts a file as missing only if `_is_mounted` finds the very folder in which it was saved (H35). `give-up` reaches only the start's `RollCall`, and is forgotten at that start.

**Fix.** The start after `give-up` opens each shelf that was in that folder, and tells the core of those that it cannot. So the state has the loss, for later starts too. That is part of its first step, since a tester who stopped it at once found a later one lost.

**Cost.** Such results are made again at once, and not when they are collected.

**Test.** `tests/bugs/operating/given_up_storage_is_still_awaited.py`.
