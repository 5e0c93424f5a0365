# J34: one start without its cluster file destroyed an intact state

**Found by:** An independent tester.

**How it showed.** The scheduler started before the cluster file's storage was mounted, made new credentials, and set the state aside as another cluster's. The next start, with the real file, set the newcomer aside in its place. That deleted the real state and its results.

**Cause.** `set-aside/` held one state, and nothing was ever taken back from it. The note that [J32](bug-j32-state-disk-mounted-late.md) added is beside the cluster file, so it was missing too.

**Fix.** Another cluster's state is not damaged, and its own cluster file has not moved on. So it goes to `set-aside/cluster-NAME/`, which nothing else replaces, and a start with that file takes it back. It must then pass the usual checks. Refusing the first start was the other choice, but a fresh start on a foreign state is promised.

**Test.** `tests/bugs/operating/cluster_file_mounted_late_deletes_the_state.py`.

**Cost.** The state of a cluster file that has gone for good takes room until it is deleted by hand.
