# N212: judging an unknown library takes quadratic time (open)

**Found by** an independent tester.

**How it shows.** A module has `SPEED = astropy.units.Unit("km/s")`. On a busy machine the script's first submission had not returned after 130 s, in two runs, with no message. In a third, both samples of its stack were in `library_writes.is_only_a_memo`.

**In 2cd11efb** it was right, and 17 such scripts together took under a minute.

**Cause.** For each variable that differs from a new process's, `is_only_a_memo` reads every function of the package again. A library of 180 modules, each with a memo, costs 19.2 million calls, and one of 60 costs 2.3 million.

**Test.** `test_judging_an_unknown_library_is_linear_in_its_size` in `tests/bugs/test_ordinary_modules.py` is expected to fail.
