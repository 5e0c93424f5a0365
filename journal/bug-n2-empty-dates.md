# N2: a persisted merge with dates is lost with its worker

**Found by:** An independent tester.

**How it showed.** An empty partition came out with another fingerprint.

**Cause.** Numpy's pickle of an empty array shows whether its dtype is the same object as another's.

**Fix.** An empty array is sent as its shape and the name of its dtype.

**Test.** `test_an_empty_array_does_not_show_which_dtypes_are_one_object`.
