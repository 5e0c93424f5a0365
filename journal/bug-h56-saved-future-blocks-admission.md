# H56: a saved future that no worker could hold kept large graphs queued

**Found by:** An independent tester.

**How it showed.** Another user's graph, past `--memory-budget`, was still queued after 75 s on an idle cluster.

**Cause.** Since the fixes of J48 and J55 a saved value can wait without limit, and admission took its graph for one that was about to end.

**Fix.** Such a graph is not waited for (`safety/lifecycle.py`).

**Test.** `tests/bugs/core/saved_future_blocks_admission.py`.

**Cost.** None that we know of.
