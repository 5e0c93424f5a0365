# C13: one upload stopped the cluster for good, if the spool was on the state's disk

**Found by:** An independent tester.

**How it showed.** With both on one disk, as in `deploy/`, a scatter larger than the disk made the scheduler stand still for ever. The spool's files have no names, so there was nothing to delete.

**Cause.** The state kept its reserve only from itself. The spool took every byte, steps waited for the disk, and only a step can free a spool.

**Fix.** On the state's disk, the spool takes the reserve and the room for a snapshot as used (`state/room.py`). It then falls back to memory, as on any full disk.

**Test.** `tests/bugs/operating/spool_on_the_states_disk_stops_the_cluster.py`.

**Cost.** A `statvfs` for each block that is spooled to that disk, off the event loop. Event logs can still fill it, but they have names and a limit.
