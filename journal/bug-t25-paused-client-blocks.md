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

**Fix.** Once a turn is granted, each turn that encloses it must still be held, with its fences, or the call raises `GraphLost`. A call that sends no graph checks as it ends. What a resumed library writes from the client before that check cannot be fenced, so the error says to check the target.

**Test.** `test_a_call_that_was_paused_while_another_wrote_its_target_raises`, and `tests/bugs/writers/paused_overwrite_mixes_two_data_sets.py`.

**Cost.** One more round trip for each such call. One whose session ends before its graph is sent now raises.
