# J119: a drain loses what an update has overwritten

**Found by:** An independent tester.

**How it showed.** All workers drained, with a `--checkpoint-dir`, while a detached job was adding each value's neighbour to a Zarr array in place. On the new workers the job failed, and could not be retried. The array was left part old and part new, and the overwritten values were gone. With default settings that happened in two runs of three. The script spaces its checkpoints out, since a cut may happen to have the values. A job whose finished `at_most_once` task had a random input, which another task still needed, failed likewise.

**Cause.** A drain saves only `replication.irreplaceable`: persisted outputs and pinned values. A live value that a finished `at_most_once` task came from is not among those. Here it is read again from an overwritten chunk and differs, and the rollback would have to repeat the write.

**Fix.** When no worker is staying, a drain saves every value of a graph that has `at_most_once` tasks, after the irreplaceable ones. A bequest's are all taken too.

**Cost.** Such a drain writes more, and may not finish within its grace.

**Test.** `tests/bugs/operating/drain_loses_what_an_update_has_overwritten.py`.
