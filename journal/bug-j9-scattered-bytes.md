# J9: scattered data is lost with one worker

**Found by:** An independent tester.

**How it showed.** A scattered KD-tree failed for "a different value when recomputed".

**Cause.** `scatter` was a call that decoded its argument, and the result was pickled again.

**Fix.** The client's own bytes are the value. So are those of a literal that is an output, as in `delayed(tree).persist()`. Data that holds futures is still a call.

**Test.** `test_scattered_data_is_the_clients_own_bytes` and `test_a_literal_that_is_kept_has_the_same_bytes_in_every_run`.
