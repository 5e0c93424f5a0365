# H102: the drain command times out in a standstill

**Found by** reading the code, and then shown on real processes.

**How it showed.** While the scheduler waited for its full disk, `tidegraph drain` failed with "no answer within 10 s", though drains are promised then. Its order stayed in the inbox.

**Cause.** Only a worker's own word that it was draining let the scheduler step, and neither the order nor the answer could pass what waited for the disk.

**Fix.** The command counts as that word, and `Drain` passes as SIGTERM would. `--wait` goes by the workers' sessions, since a core that stands still does not hear them leave.

**Cost.** None.

**Test.** `tests/bugs/operating/stop_in_a_standstill_loses_a_drained_dataset.py --command`.
