# H43: on a busy cluster, a task with a long fetch never ran

**Found by:** An independent tester.

**How it showed.** A task read 28 MB over a link of 2 MB/s while another user kept the slots busy. It was handed back every 11 s, and fetched its input anew, for as long as that lasted.

**Cause.** A user with no task running for 10 s counted as waiting for a slot, so their runs were taken back to be placed again, even if their inputs were arriving.

**Fix.** A worker notes at each ping whose inputs are arriving, and names their graphs in its answer. When it gives back its queue for a starved user or a preemption, it spares such a run, until 10 s after the last input has come. A slot that was freed for that user stays theirs meanwhile.

At first such a user did not count as waiting at all. An independent tester showed that their other work then got no slot (`long_fetch_starves_its_user.py`). A run that is still behind a long task after those 10 s is moved, and fetches once more.

**Test.** `tests/bugs/core/long_fetch_never_ends_on_a_busy_cluster.py`.

**Cost.** One more field in `Pong`, and one in `Retract`.
