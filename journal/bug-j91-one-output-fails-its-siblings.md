# J91: one lost output fails all that was persisted with it

**Found by:** An independent tester.

**How it showed.** `field, trial = persist(field, trial)`, and `field` was published. One kill lost the unseeded `trial`'s only copy, and the dataset failed too, even with all its own copies intact.

**Cause.** A sealed output that comes out differently fails its whole graph. And no output is released until every handle on the graph is dropped.

**Open.** Nothing has been tried yet. `safety/trials.py` already undoes a failed remaking and fails only its readers, but only for values in packs. It needs a state for an output that is lost for good, and a way for a reader's client to name the task that changed.

**Test.** `tests/bugs/core/dropped_sibling_destroys_a_dataset.py`, expected to fail.
