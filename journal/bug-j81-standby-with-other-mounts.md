# J81: a standby with other mounts did not take over

**Found by:** An independent tester.

**How it showed.** The standby had the mirror at the same path, but not as a mount point, as on the file server itself. It said that the mirror was not mounted, and exited. With `--checkpoint-dir` it took over, but without storage.

**Cause.** A folder counts as away if the mount point that was noted for it is absent, even if the note is another machine's.

**Fix.** A mirror that has the last scheduler's own folder is the real one, wherever it is mounted (`state/home.py`). The first machine's note is kept, so it still guards that machine.

**What that left.** Checkpoint storage has no folder that only the last scheduler can have made, and the cluster's own may have been left on a bare mount point. Trusting that would hide new results under the mount. A mirror that failed throughout the last epoch has no such folder either.

**Test.** The scripts under `J81` in `tests/bugs/cases.toml`. With `--storage` it is expected to fail.

**Cost.** None that we know of.

**What that caused.** Another tester restored a backup that included the mirror onto its bare mount point. That copy had the last scheduler's folder too, and a job was lost. The mirror's inode number is now noted, and must match. Where machines see different numbers, as on some FUSE file systems, such a standby is refused as before.

**How it ended.** By [one rule](missing-never-means-empty.md): checkpoint storage has an identity file too, with its folder's inode. `--storage` passes. Machines that see different inode numbers still need `tidegraph give-up`.
