# T25: a paused client blocked other writers

**Found by:** An independent tester.

**How it showed.** They waited with no message and no limit, though its graph was done.

**Cause.** A claim lived for as long as its client's process held a lock.

**Fix.** A client keeps [its turn](turns.md) by asking about it. One that is silent for a lease while another waits loses it, once its graph is done. For other clusters it touches its lock, and is given 30 s. A call that has waited for 10 s says so.

**Test.** In `tests/faults/test_turns.py`: `test_a_paused_client_keeps_nobody_waiting`.

**Cost.** A client that stalls for a lease between getting its turn and sending its graph, while another waits, gets an error.
