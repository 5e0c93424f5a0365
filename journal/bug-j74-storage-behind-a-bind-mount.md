# J74: behind a bind mount, storage that came late was taken for emptied

**Found by:** An independent tester.

**How it showed.** The scheduler started in a container before the storage behind its volume was mounted. With the state there, it started afresh, and every job was lost. With the mirror there, so was a job whose results only that had.

**Cause.** Anything that was mounted at the noted point passed for the storage, and a volume always is.

**Fix.** The note also says which part of its file system that mount showed, as Linux lists it (`state/home.py`). A bare mount point shows another. It then counts as not mounted, unless the state, or the cluster's part of the mirror, is there. Names with a digit or a capital are left out of the comparison, so a volume that each run has anew still gives a fresh start. The folder's own identity was not used, since it would refuse a new and empty disk too.

**After testing the fix.** An independent tester found that it left out only long hexadecimal names, and so refused the scratch space of a Slurm job or a systemd unit. And it missed `--checkpoint-dir`, where results were saved on the bare mount point. Both are mended.

**Test.** The scripts under `J74` in `tests/bugs/cases.toml`.

**Cost.** An operator who binds another, empty folder at the same path must delete the file that the message names.
