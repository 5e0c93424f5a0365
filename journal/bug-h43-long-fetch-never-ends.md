# H43: on a busy cluster, a task with a long fetch never ran

**Found by:** An independent tester.

**How it showed.** A task read 28 MB over a link of 2 MB/s while another user kept the slots busy. It was handed back every 11 s, and fetched its input anew, for as long as that lasted.

**Cause.** A user with no task running for 10 s counted as waiting for a slot, so their runs were taken back to be placed again, even if their inputs were arriving.

**Fix.** Each answer to a ping names the graphs whose inputs are arriving. Their users do not count as waiting meanwhile, and a slot that was freed for them stays theirs. A preemption on the same worker can still cut another's fetch short.

**Test.** `tests/bugs/core/long_fetch_never_ends_on_a_busy_cluster.py`.

**Cost.** One more field in `Pong`.
