# Where a drain puts each value

## The problem

Independent testers lost kept data in six ordinary drains (J401 to J406). Whether a value was safe was decided in five places, each by a setting or by the cluster's state: is there storage, does any worker accept work, is the pack from this drain. None asked where that value was.

## The rule

`policy/copies/draining.py` ranks what draining workers hold, and `stranding.py` decides for each value. An irreplaceable one is safe only once a staying worker has confirmed it, or a pack with it has been written or read since its drain began.

1. Workers that accept work are asked for a copy.
2. Storage is asked at once, unless a staying worker already has it.
3. The state's disk, the *refuge*, is asked if neither is on its way, if either has failed, or after 2 s.

A pack that a value already has in a place is checked, and not written again. If storage and the refuge both confirm, storage's pack counts and the other is deleted.

The refuge's room (`refuge.py`) is freed in three steps, as far as needed. First go packs whose values are unwanted or on two staying workers. For the last copy of an irreplaceable value, so do packs of work that could be redone, and of values that one staying worker has. Last, packs that are half dead are written again, which may pass `--drain-space` by a sixteenth for a moment.

## Options that were rejected

- **Falling back only when storage fails.** A hung bucket fails after one or two leases, which is longer than most graces.
- **Falling back when a worker's saves make no progress.** Storage that trickles makes progress, and still loses most of the data.
- **One file for many graphs' packs.** It would make the cost follow bytes alone. But each pack's name, signature and lifetime belong to its graph, and one live future would keep a whole file. So small packs only share their trips to the worker and to a thread, and each still costs a file and two syncs.
- **Sending small values with the request.** A worker's answers to pings would wait behind all of them.

## Many graphs

Each future that is submitted alone is a graph. A round now takes 100 graphs a step, and skips those for which nothing has changed. `policy/chores.py` does the same for a tick's other work: graphs that only keep results take turns, 100 a tick, unless the workers have changed. With fewer than 100 graphs both behave as before.

## The judge

`tests/sim/test_drains.py` drains pools two to four times, with small and full workers, and with storage that fails, hangs or changes. The data always fits in the refuge, so no task may run twice. Of that file's first 54 cases, 41 fail on f2495060. `DRAIN_SEEDS=0:2000` runs more.
