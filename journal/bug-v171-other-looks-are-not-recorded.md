# V171: only some jobs can count on a file that they have skipped

**Found by** an independent tester.

**How it showed.** As [V170](bug-v170-skipped-files-are-taken-away.md), after its fix: the next step summed 1 for 4, and nothing was raised. The task that skipped had used `os.listdir`, or was of the same job, of an earlier one, or of another user's.

**Cause,** by reading. A look is on record only if it is at the file itself, by a later job of the same user.

**In 2cd11efb.** Right in all four cases.

**Fixed** by the last of these options: see [the veil](undoing-behind-a-veil.md). What remains is [V190](bug-v190-other-contents-unsaid.md).

| Rule | Against it |
|---|---|
| Never undo a finished file | T116 is silent again: `ncap2` closes its header, and opens it again |
| Undo one only if nothing else has run meanwhile | On a shared cluster that is never, so every loop that skips files raises |
| Report every look, in every executor | Each `stat` in the cluster is stopped, and the script is still unseen |
| Keep a record of each file until the rerun has made it again, so that whoever meets its absence raises | It misses tasks that are already running, and contents that differ. It is the cheapest next step |
| Hide the files from the rerun alone, and replace each as that makes it | It is right for all but differing contents. Listings would have to be filtered, and files replaced whole |

**Tests.** `tests/bugs/test_undone_neighbours.py` and `tests/faults/test_veiled_files.py`.
