# J138: bequests are lost while storage is away

**Found by:** An independent tester.

**How it showed.** The scheduler and then both workers got SIGTERM, and the workers saved a future and a persisted random array in `--checkpoint-dir`. The next scheduler started before the mount, and a worker joined. After the mount and a restart, both values were lost for good. The same happened to a paused scheduler that woke while the storage was away or hung for 8 s, and to `at_most_once` results of detached jobs.

**Promise.** B8 and O3. `docs/operating.md` says that irreplaceable values on storage that is away at a start wait for the next restart.

**Cause.** Without `folders` the driver has no `Bequests`, and after a failed look `Bequests.must_wait` is false. So the workers are dismissed as exited before their notes are read. That sets no `absence`, so `repair.lose` records nothing as missing, and makes the values again at once. `storage.on_bequeathed` later finds no task with those assignments.

**In af1c33f2.** It has no bequests: its workers save nothing without a scheduler.

**Fix.** A worker that is found to have exited while notes cannot be read counts as one that was given up for its silence. Its irreplaceable values are missing, and are reinstated when a later look finds them.

**Cost.** While storage is away, a death delays the remaking of kept values by 5 s.

**Test.** `tests/bugs/operating/storage_mounted_late_loses_a_bequest.py`, `tests/bugs/operating/storage_mounted_late_loses_a_bequest.py --paused`.
