# N13: one Ctrl-C made every later write fail

**Found by:** An independent tester.

**How it showed.** They raised `ValueError: I/O operation on closed file`, until the process was restarted.

**Cause.** The interrupt came while the client waited for its clean-up helper to exit, with the pipe closed and the helper not yet forgotten.

**Fix.** It is forgotten first.

**Test.** In `tests/faults/test_lasting_writes.py`: `test_an_interrupt_while_the_helper_ends_spoils_no_later_write`.

**Cost.** None.
