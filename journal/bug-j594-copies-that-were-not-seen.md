# J594, J595 and J596: copies that the fix of J411 did not stop

**Found by:** An independent tester.

**How it showed.** A copy deleted its original's results and redirected its analysts if an earlier release had run it with `--state-dir` (J594), or if it was on another machine (J595). One with the same bucket deleted the original's packs (J596).

**Cause.** An earlier release noted no private folder. A former folder that was missing from a mounted disk was taken for moved, but every machine has `/`. The bucket was not noted at all.

**Fix.** Only the very folder, by its inode and birth, counts as moved. In an earlier release's register the state stands for the private folder. A copy remembers its original's folders and bucket, and is refused them at every start until that original is given up.

**Test.** The three scripts by hand, and `tests/faults/test_backups.py`.

**Cost.** A move to another disk needs `tidegraph give-up`.
