# A task could pass its bytes off as another analyst's value

**Found by:** An independent tester, as a lead from reading the code.

**How it showed.** Only in a test that forces the race. A holder tells a neighbour which descriptor has a value, and lets go of the value before the neighbour opens it. The number goes to a spare that is lent to another client's task, which has stamped it as that value. The neighbour, or a client, took it, and would have unpickled it.

**Cause.** A segment was known only by its stamp, which whoever fills it writes.

**Fix.** The holder names the inode too, and a segment is only ever lent to one client.

**Test.** `test_a_segment_that_a_task_has_stamped_as_anothers_value_is_not_adopted`, in `tests/worker/test_transfers.py`.

**Cost.** One system call on each side for each shared value, and a change of protocol.
