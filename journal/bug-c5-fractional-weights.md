# C5: fractional weights made the log unreplayable

**Found by:** An independent tester.

**How it showed.** A killed scheduler sometimes refused its own state.

**Cause.** Preemption summed weights over a set of objects, whose order depends on their addresses.

**Fix.** It sums in the order of a dict. The cores iterate over no other set of objects.

**Test.** `tests/bugs/operating/fractional_weights_make_the_log_unreplayable.py`, which showed it in most runs.

**Cost.** None that we know of.
