# J76: a state caught up from its mirror onto a bare mount point

**Found by:** An independent tester.

**How it showed.** The state's disk was not mounted, so the scheduler restored the state from its mirror, under the mount point. The mirror later failed. Once the disk was mounted both copies were old, and every job was lost.

**Cause.** The mount was checked only before starting afresh.

**Fix.** It is checked before catching up too, if the folder has no state (`state/home.py`).

**After testing the fix.** An independent tester got past it with an old copy under the mount point, and through a link, and pointed out that the systemd unit always passes `--standby`. A state from before the last epoch now counts as none, and a standby is checked if the last scheduler had the same host name, which is now noted.

**What that left.** Other standbys are not checked. On another machine the same path may rightly lie on another mount, and a refusal there would prevent the failover.

**Test.** The scripts under `J76` in `tests/bugs/cases.toml`. With `--standby --other-host` it is expected to fail.

**Cost.** To go on from the mirror without a dead disk, the operator must give another `--state-dir`. That now holds for a `--standby` on the same host too, and so for the systemd unit, which keeps restarting until then. See [J77](bug-j77-advice-to-delete-the-notes-loses-jobs.md).

**How it ended.** By [one rule](missing-never-means-empty.md): a standby is refused like any other start, whatever its host. One that reaches the very folder through other mounts knows it by its identity file. `--standby --other-host` passes.
