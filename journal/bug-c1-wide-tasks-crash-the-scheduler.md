# C1: a wide graph ended the scheduler

**Found by:** An independent tester.

**How it showed.** 300 tasks that each read 50,000 values made one `Assign` of over 64 MiB, and the scheduler exited.

**Cause.** A block was bounded by its tasks alone, and a message longer than a frame raised an error.

**Fix.** A block ends at 100,000 inputs of wide tasks, which also count against the worker's window. And a stream now sends a long message in parts, which covers `Inventory`, `Replicate`, `Release` and `Peers` too. A client's own messages must still fit a frame.

**Test.** `test_a_block_is_bounded_by_its_inputs` in `tests/sim/test_keeping.py`, and `test_a_message_longer_than_a_frame_goes_in_parts` in `tests/net/test_streams.py`. The script is in `tests/bugs/`.

**Cost.** The protocol changes.
