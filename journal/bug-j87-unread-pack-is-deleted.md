# J87: storage that is away for a minute destroys a dataset

**Found by:** An independent tester.

**How it showed.** After a full drain, the first worker back lacked the checkpoint folder. The dataset failed with no reader, and its intact pack was deleted.

**Cause.** A pack was given up after two leases on one worker's word. The value was made again, differed, and failed its graph.

**Fix.** A pack is done without only once something waits for its value. Making a persisted value again is then a *trial* (`safety/trials.py`): if it fails or differs, only the waiting readers fail, and the pack is tried again.
Failing readers without a trial would have been simpler, but would refuse data that can be made again.
CI then showed a read failing just after a worker with the storage had joined. So no pack is done without until the newest worker has had nine ticks.

**Test.** `tests/bugs/operating/storage_away_for_a_minute_destroys_a_dataset.py` and `tests/sim/test_trials.py`.

**Cost.** A pack that has really gone is looked for once a tick until its owner releases the data, and its dataset is not listed as lost.
