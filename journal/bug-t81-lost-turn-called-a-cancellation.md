# T81: a writer that lost its turn was told that somebody had cancelled it

**Found by:** An independent tester.

**How it showed.** A client was paused for a lease as it sent its graph, and another wanted the same target. It woke to `JobCancelled`, "cancelled from elsewhere", which `except ClusterError` misses. The target was right.

**Cause.** When the turn of a graph that has not fully arrived runs out ([T25](bug-t25-paused-client-blocks.md)), the scheduler cancels that graph as an administrator would.

**Fix.** A writing job that is cancelled from elsewhere raises `GraphLost` if its turn has gone. A detached one is as it was, since it gives its turn to its graph.

**Test.** `test_a_writer_that_falls_silent_in_its_upload_is_told_that_it_lost_its_turn` in `tests/faults/test_turns.py`.

**Cost.** A job that really was cancelled while its client was paused, and then lost its turn to another, raises `GraphLost` too.
