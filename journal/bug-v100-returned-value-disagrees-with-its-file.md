# V100: a returned value disagrees with its file

**Found by:** An independent tester.

**How it showed.** A persisted array's tasks each saved a random model. `(weights * 2).persist()` was kept too. Both holders were paused for a few seconds over a lease, and nobody read anything. Afterwards the arrays had the old weights and the files had new ones. No call raised.

**Cause.** `reinstating._is_overdue` remakes a missing value unasked if its own graph has no effects. That makes it a reader of its sources, whose unknown code then runs again. The difference fails only values that nobody is waiting for, and the offers reinstate them all.

**Fix.** A missing value is not made again unasked if any graph behind it may have effects, however long it waits. After a second run that differs, such a value returns only once a waiting reader has had the error.

**Test.** `tests/bugs/core/returned_value_disagrees_with_its_file.py`.
