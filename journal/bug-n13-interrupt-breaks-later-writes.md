# N13: one Ctrl-C made every later write fail

**Found by:** An independent tester.

**How it showed.** They raised `ValueError: I/O operation on closed file`, until the process was restarted.

**Cause.** The interrupt came while the client waited for its clean-up helper to exit, with the pipe closed and the helper not yet forgotten.

**Fix.** It is forgotten first.

**Test.** In `tests/faults/test_lasting_writes.py`: `test_an_interrupt_while_the_helper_ends_spoils_no_later_write`.

**Cost.** None.

## An interrupt left a claim held

An independent tester then found that Ctrl-C, as a saver let go of [its turn](turns.md), made every later write of that target hang.

**Cause.** The rest of letting go was skipped.

**Fix.** Each step can be repeated, and an interrupted attempt is made again.

**Test.** `test_an_interrupt_while_a_call_lets_go_keeps_no_later_write_waiting` in `tests/faults/test_turns.py`. The tester's script sends thousands of real interrupts, and is not kept: they also leave locks held in Python's imports and in Zarr.

## The instants that were left

An interrupt just as a `with` block was entered or left, or between sending a graph and starting its job's thread, ran no `finally` at all.

**Fix.** Each saver, and each submission, notes what must be undone before it does it. A handler further out does whatever is left (`graph/writes/interrupts.py`). One interrupt cannot hit both. A lock that a library leaves held, such as xarray's on HDF5, is beyond it, as it is in a serial run.

**Test.** `test_no_interrupt_keeps_a_later_write_waiting` in `tests/faults/test_interrupted_calls.py` interrupts a save at every seventh place, or with `INTERRUPT_STRIDE=1` at each.
