# T423: a save that has raised goes on writing over the next

**Found by** an independent tester.

**How it showed.** After "The append has been undone", 210 of the next analyst's 300 steps held the failed call's values.

**Cause.** Zarr starts a coroutine for each chunk, and neither an error nor Ctrl-C stops the others. The turn ended without them, and the rest were sent as plain writes. An overwrite's deletion went on after Ctrl-C in the same way.

**Fix.** Each change belongs to the call that began it. If that fails, the changes that have not begun are refused, and the call waits for the others before it undoes anything or ends its turn. See [the design](a-write-ends-with-its-call.md).

**Cost.** An error or Ctrl-C waits for the requests under way, of which Zarr has ten. Each change is one more task on Zarr's loop.

**Test.** `test_a_failed_append_from_memory_ends_with_its_requests`, and the tests of a second Ctrl-C and of an overwrite, in `tests/faults/test_ended_writes.py`.
