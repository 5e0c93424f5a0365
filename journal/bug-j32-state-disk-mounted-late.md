# J32: one start before the state's disk was mounted lost every confirmed job

**Found by:** An independent tester.

**How it showed.** The scheduler made its state folder on the bare mount point, and started afresh. Once the disk was mounted, the real state was an old copy, and was set aside.

**Cause.** A folder that was not there counted as deleted, and nothing said otherwise.

**Fix.** A file beside the cluster file says on which mount the state was last seen (`state/home.py`). A scheduler that finds nothing to resume at the same path refuses to start unless something is mounted there. A state that was deleted, or a new and empty disk, still gives a fresh start.

**Test.** `tests/bugs/operating/state_disk_mounted_late_loses_every_job.py`.

**Cost.** To give up a disk for good and keep the path, the operator must delete that file, as the refusal says. For a disk behind a bind mount, see [J74](bug-j74-storage-behind-a-bind-mount.md).
