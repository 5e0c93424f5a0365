# T25: a paused client blocked other writers

**Found by:** An independent tester.

**How it showed.** They waited with no message and no limit, though its graph was done.

**Cause.** A claim lived for as long as its client's process held a lock.

**Fix.** A client keeps [its turn](turns.md) by asking about it. One that is silent for a lease while another waits loses it, once its graph is done. For other clusters it touches its lock, and is given 30 s. A call that has waited for 10 s says so.

**Test.** In `tests/faults/test_turns.py`: `test_a_paused_client_keeps_nobody_waiting`.

**Cost.** A client that stalls for a lease between getting its turn and sending its graph, while another waits, gets an error.

## A paused overwrite was mixed with the next one

An independent tester then paused a client after `to_zarr(mode="w")` or `to_parquet(overwrite=True)` had emptied the target, and before its graph was sent. Another overwrote the target. Both calls returned, and it held a mix.

**Cause.** The call's turn had expired, but its graph was simply given a new one.

**Fix.** Once a turn is granted, each turn that encloses it must still be held, with its fences, or the call raises `GraphLost`. A call that sends no graph checks as it ends.

**Test.** `test_a_call_that_was_paused_while_another_wrote_its_target_raises`, and `tests/bugs/writers/paused_overwrite_mixes_two_data_sets.py`.

**Cost.** One more round trip for each such call. One whose session ends before its graph is sent now raises.

## The library's own writes

Before that check, a resumed call could write coordinates or metadata over the newer write's, or delete it.

**Fix.** The call has a fence beside its store, which any later writer in, above or below it removes. While it runs, Zarr's stores, fsspec's `rm` and `to_npy_stack` change local files only by renames through that fence (`graph/writes/own_writes.py`). For remote storage the turn is checked before each request, by the clock if it was confirmed lately, and on S3 each object has a condition. `to_zarr` now holds a turn in every mode, except for a region.

**Left open,** until the rule for [silent writers](silent-writers.md). A remote request that had passed its check goes on, as in [K5](bug-k5-late-writes-without-a-fence.md): a store that has no conditions cannot refuse it.

**Test.** `test_a_paused_call_changes_nothing_that_the_next_has_written` in `tests/faults/test_interrupted_calls.py`.

**Cost.** A fence for each call, one more rename for each file (2,000 tiny chunks from memory took 6.6 s and not 3.3 s, on a busy machine), and a `HEAD` for each object on S3. A call to remote storage that was paused until its session ended raises, even if nobody else wrote.

## Deletions of many objects

**Fix.** Such a deletion now lists its objects' ETags, checks the turn, and names each ETag as a condition. What is left, as on a server that refuses conditions, is deleted plainly after another check.

**Left open,** until the rule for [silent writers](silent-writers.md). An ETag is a digest of the content, so an object that the newer call wrote just as it was, such as an array's metadata, is still deleted. An ordinary bucket has no other condition. To delete by version would destroy the history that a versioned bucket is there to keep.

**Test.** `test_a_paused_clients_deletion_spares_a_newer_calls_objects` in `tests/faults/test_remote_writers.py`.

**Cost.** One or two more requests for each thousand objects.
