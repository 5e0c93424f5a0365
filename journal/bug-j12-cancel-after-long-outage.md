# J12: `cancel()` after a long outage cancelled nothing

**Found by:** An independent tester.

**How it showed.** It returned, and the job carried out its last step.

**Cause.** It sent `Close` on the session that had ended, and asked for confirmation on the new one.

**Fix.** It closes the job on whichever session confirms it, if that scheduler has the same state. It raises whenever no scheduler has taken note, also for a job that had ended and for a client that is closed.

**Test.** `tests/bugs/operating/cancel_after_long_outage_cancels_nothing.py`.

**Cost.** None that we know of.
