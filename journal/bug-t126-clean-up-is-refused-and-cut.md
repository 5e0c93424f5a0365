# T126: a cancelled task's cleaning up was refused, and then cut short

**Found** by an independent tester. A task that opens many files did not get to put their old contents back.

**Cause.** It first heard of its cancellation as an error from `open`. Its handler's writes were refused too, and then the worker's signal landed in it.

**Fix.** That refusal now begins the unwinding itself, so there is only one exception.

**Test.** `tests/bugs/writers/clean_up_is_refused_and_cut.py`.
