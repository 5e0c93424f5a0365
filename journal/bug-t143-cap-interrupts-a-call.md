# T143: a cap on memory interrupts futures' calls in mid-write

**Found by:** An independent tester.

**How it showed.** A capped user mapped a function that corrects a file in place and returns an array. The finished results passed the cap, and a call that was writing on a healthy worker was interrupted: its file kept 10 of 100 lines, and the error named only the cap. As one graph, the same calls were left to finish.

**Cause.** `keeping.end_for_room` fails every unfinished call, the running ones too, and `repair._skip` cancels any dropped call with `Manner.UNWIND`, as if its user had cancelled it. By reading, a full cluster (`NO_SPACE`, which a colleague can cause) and a lost input (`imports.on_source_removed`) take the same path.

**Fix.** A call that may be having effects is not failed for room, or for a source that has gone. It finishes, or fails when it comes back. Any other failed call's run is left to finish.

**Cost.** Calls that are already assigned run before the cap stops them.

**Test.** `tests/bugs/core/cap_interrupts_a_call_in_mid_write.py`.
