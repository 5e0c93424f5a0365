# J411 and I401: a copied or moved cluster went by its old paths

**Found by:** An independent tester.

**How it showed.** A backup that was tried elsewhere put its address in the original's issued files, took its workers, and deleted its results (J411). After a move or a restore, tasks could read analysts' cluster files (I401).

**Cause.** Issued files and results are known by absolute paths, and nothing noted where the private folder itself had been. The list of issued files was in no other place.

**Fix.** The register notes the private folder. `state/relocation.py` calls it a copy if it is at another path, unless it is the very folder and the former path is empty. A copy hides the original's issued files but never changes them, deletes nothing in its storage, and does not take its port. It is refused a folder or the bucket of the original, until that is given up. It first parts from the original whatever is changed in place, since `cp -al` shares those files. Files beside the cluster file are listed at their new paths. The lists are kept with the users, in the mirror and in a state of its own.

We considered refusing to start any copy, and cancelling its unfinished jobs. A trial cannot be told from a migration by `cp`, so the first would stop every trial, and the second would lose confirmed jobs. Going by the inode alone fails for a mounted snapshot, which keeps it. A copy at the same path on another machine cannot be told from a recovery, and counts as one.

**Test.** `tests/faults/test_backups.py`, with `cp -a` and `cp -al`, and the three scripts by hand.

**Cost.** After a migration by copying or a move to another disk, the operator gives up the former folder.
