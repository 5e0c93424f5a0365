# J139: an unreadable pack hides returning copies

**Found by:** An independent tester.

**How it showed.** A random dataset's packs were deleted, and both of its holders were paused for over a lease. They rejoined with every chunk, yet each read raised `GraphLost`. Persisted data that had no pack was taken back. Futures and `at_most_once` results that an earlier drain had saved were lost as the dataset was.

**Promise.** B6, B8 and R11. `docs/guarantees.md` says that workers that were only cut off or paused bring a value back.

**Cause.** `repair.lose` records a value as `Missing` only if it has no pack, and `reinstating.on_offer` restores only those that are recorded. So the offers are never taken, even once the pack has proved unreadable.

**In af1c33f2.** Its workers bring nothing back, and it saves no datasets, so the script cannot tell.

**Fix.** Once a pack has failed, an offer of the same value is taken. The two take turns, since an offer answers a ping, and so always found the next try of the pack under way. Offers are also kept during a trial.

**Test.** `tests/bugs/operating/purged_checkpoint_discards_returning_copies.py`.
