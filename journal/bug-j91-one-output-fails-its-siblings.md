# J91: one lost output fails all that was persisted with it

**Found by:** An independent tester.

**How it showed.** `field, trial = persist(field, trial)`, and `field` was published. One kill lost the unseeded `trial`'s only copy, and the dataset failed too, even with all its own copies intact.

**Cause.** A sealed output that comes out differently fails its whole graph. And no output is released until every handle on the graph is dropped.

**Fix.** Once a graph is persisted, a task that fails or changes is *dropped*, as a future's call is, and so is whatever waits for it. Only readers of those outputs fail, with the first cause.

A shared value that changes no longer starts a rollback at once, which would destroy intact outputs. The lost outputs are made first, and judged by their own fingerprints. Only if all come out as before, and the graph may have effects, is the rest redone, since they may be receipts for files that now differ.

Not built: sparing outputs by their size or kind, which would mix files silently; and failing at the first changed shared value, which loses data behind a mere timestamp, as [J104](bug-j104-purged-pack-is-never-remade.md) showed.

**Cost.** What is left of a damaged collection stays in memory until it is released. Each loss is synced.

**Test.** `tests/bugs/core/dropped_sibling_destroys_a_dataset.py`. Also `tests/sim/test_losing_singly.py`, and the simulator now forbids one task to fail all of a persisted graph.
