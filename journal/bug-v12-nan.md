# V12: a bag counts each `np.nan` apart

**Found by:** An independent tester.

**How it showed.** `distinct` and `frequencies` gave a group for each missing value.

**Cause.** Dictionaries find NaN by identity, and a pickle makes a new float.

**Fix.** `numpy.nan` and `math.nan` travel by name, in values and in recipes (`values/nans.py`). A NaN of your own is still copied.

**Test.** `test_numpys_nan_is_one_object`.

**Cost.** A value with a Python NaN in it, such as a column of objects, is pickled twice, the second time slowly.
