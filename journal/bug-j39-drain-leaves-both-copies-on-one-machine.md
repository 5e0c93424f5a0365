# J39: after a drain, both copies could be on one machine

**Found by:** An independent tester.

**How it showed.** Of three machines, one was drained and another killed 8 s later. A sixth of 60 finished futures of random numbers failed.

**Cause.** A copy was placed with regard to the machine of the holder, which was leaving, and not to that of the other copy. Nothing looked again afterwards.

**Fix.** Whenever workers or copies have changed, a value that cannot be replaced and has both copies on one machine gets one on another, and then loses its spare (`policy/replication.py`). That also covers refusals, and a second machine that joins late.

**Test.** `tests/bugs/core/drain_leaves_both_copies_on_one_machine.py`.

**Cost.** Such values move once more. A look at each graph's kept values after each change of workers.
