# H98: cancel waits after the local cluster closes

**Found by:** An independent tester. It was never released.

**How it showed.** A script closed its `LocalCluster` and then cancelled a future. That waited 15 s, until the session ended.

**Cause.** Since T151's fix, a cancellation waits for a scheduler that is away, even one that this process has closed.

**Fix.** Closing a cluster tells this process's clients not to wait for it.

**Test.** `tests/bugs/client/cancel_waits_after_the_local_cluster_closes.py`.
