# T43: variables that were added to one Zarr store at once vanished

**Found by:** An independent tester.

**How it showed.** Four calls returned, and the consolidated metadata lacked one or two of their variables.

**Cause.** Each listed the store and wrote what it had seen, with no turn.

**Fix.** That step has a short turn of its own. Their graphs still run at once.

**Test.** In `tests/client/test_changed_targets.py`: `test_consolidating_a_store_waits_for_another_call_that_is`, and `tests/bugs/writers/added_zarr_variable_vanishes.py`.

**Cost.** A round trip for each such call.
