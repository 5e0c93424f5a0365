# C11: one upload that did not fit on the state's disk stopped the cluster for good

**Found by:** An independent tester.

**How it showed.** With one detached job in the state, a scatter of 150 MB on a disk of 100 MB made the scheduler stand still for ever. A restart refused.

**Cause.** The fix of [K1](bug-k1-failing-state-disk.md). The scheduler waited for a snapshot, each snapshot had to hold that data, and dropping it was a step that had to wait.

**Fix.** A graph's data is logged only if there is room to log it and to file it later, beside a reserve. Otherwise the graph is left unsaved: it runs, `status` says that a restart would fail it, and a detached job that needs it is refused. A snapshot leaves out what does not fit, but never a confirmed job or its sources, and takes it in later if it can. A snapshot is also due once the log is longer than the room that is left.

**Test.** `test_data_that_the_disk_has_no_room_for_stops_nothing_and_is_saved_later`.

**Cost.** A `statvfs` each second and for each megabyte. Data is left unsaved once it needs half of the free room. Confirmed jobs' own small results, or other programs, can still fill the disk, and then somebody must free some.
