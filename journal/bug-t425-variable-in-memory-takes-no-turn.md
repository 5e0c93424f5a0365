# T425: a variable in memory beside a lazy one takes no turn

**Found by** an independent tester.

**How it showed.** Two saves with `mode="a"` both returned, and the array held chunks of each. Two that added variables with one new coordinate raised `ContainsArrayError`.

**Cause.** The call claimed only its lazy variables, and left the others to a second turn. That was skipped if the call had a turn anywhere in the store.

**Fix.** One turn covers every variable, and the group's attributes, which two such calls could also lose. `da.to_zarr` took no turn to make or empty its array if it was given a store and not a path, and now does. See [the design](a-write-ends-with-its-call.md).

**Cost.** Calls that add variables to one group prepare and compile their graphs in turn. The graphs still run together.

**Test.** `test_a_variable_in_memory_beside_a_lazy_one_is_written_in_the_same_turn` and the two after it, in `tests/faults/test_ended_writes.py`.
