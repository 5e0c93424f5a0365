# J76: a state caught up from its mirror onto a bare mount point (open for standbys)

**Found by:** An independent tester.

**How it showed.** The state's disk was not mounted, so the scheduler restored the state from its mirror, under the mount point. The mirror later failed. Once the disk was mounted both copies were old, and every job was lost.

**Cause.** The mount was checked only before starting afresh.

**Fix.** It is checked before catching up too, if the folder has no state (`state/home.py`).

**Still open.** A standby is not checked. On another machine the same path may rightly lie on another mount, and a refusal there would prevent the failover.

**Test.** The scripts under `J76` in `tests/bugs/cases.toml`. With `--standby` it is expected to fail.

**Cost.** To go on from the mirror without a dead disk, the operator must give another `--state-dir`. See [J77](bug-j77-advice-to-delete-the-notes-loses-jobs.md).
