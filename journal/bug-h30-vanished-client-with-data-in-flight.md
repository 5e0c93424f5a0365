# H30: a client's machine vanished with data on its way, and its graph ran on

**Found by:** The developers, in CI.

**How it showed.** `test_the_graph_of_a_client_whose_machine_vanishes_is_released` failed: the graph was still there after 90 s.

**Cause.** A vanished machine was noticed only by TCP's keepalives, which are not sent while data is unacknowledged. The scheduler now says more to a client just after a submission, which is probably why it showed.

**Fix.** Each port hangs up on a connection that is resending and has had no acknowledgement for 40 s. A frozen process still keeps its connection.

**Test.** That test, in `tests/faults/test_partitions.py`.

**Cost.** None that we know of.
