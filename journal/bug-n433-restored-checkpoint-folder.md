# N433 and N580: backups and the checkpoint folder

**Found by:** An independent tester.

**How it showed.** Results that a restored folder lacked were never made again (N433). A backup by hard links had a start refused while that folder was away (N580).

**Cause.** A shelf's place proved its storage by inodes, which no backup keeps. And `was_restored` takes any later ctime for a restore.

**Fix.** A place also has the name that was drawn for its root. That counts if this start has accepted the root. N580 is open: a file that was linked and one that was overwritten in place show the same times, and any note of them would be put back too. Birth times would tell most restores, but not one by `cp -al`, and a missed restore repeats tasks.

**Test.** Both scripts. The second is an expected failure.

**Cost.** None.
