# V9: joblib gives a call an old copy of an array

**Found by:** An independent tester.

**How it showed.** An array that was changed in place reached a new `Parallel` as it had been.

**Cause.** Scattered copies were remembered by `id`.

**Fix.** A copy is used only while the array's digest is the same.

**Test.** `test_joblib_sends_an_array_again_once_it_has_changed`.

**Cost.** Each batch hashes its large arguments.
