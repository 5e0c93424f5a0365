# V416: a typed memoryview arrives as bytes

**Found by:** An independent tester.

**How it showed.** The mean of a view of 16-bit numbers was that of its bytes.

**Cause.** cloudpickle sends `bytes(view)`.

**Fix.** `lossy_pickles` keeps the format, the shape and whether it can be written. A format that `cast` cannot make goes by way of NumPy. A plain read-only view still arrives as `bytes`, which has the same items.

**Cost.** None.

**Test.** V416's script, and `tests/client/test_faithful_copies.py`.
