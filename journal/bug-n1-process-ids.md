# N1: a deterministic value fails after one death

**Found by:** An independent tester.

**How it showed.** Futures and persisted values made from netCDF files, KD-trees or `itertuples` were blamed for being random.

**Cause.** A fingerprint is of the pickle, and those held ids or addresses of their process.

**Fix.** A result's pickle now leaves out the ones that we know (`values/process_ids.py`): xarray's file ids and locks, the pointers in SciPy's trees, and the ids of plain named tuples. Of forty everyday values from xarray, SciPy, scikit-learn and `numpy.ma`, four still differ between processes.

**Still open** for those: SciPy's smoothing and interpolating splines and `masked_all`, which hold memory that was never written, and objects of a class that the task defines. Only a second copy can save values of every kind, and [K12](bug-k12-one-death-fails-unseeded-values.md) now makes one. So it takes the loss of both workers, or of a lone one.

**Test.** `tests/values/test_stable_pickles.py`. `test_an_object_of_a_class_that_its_task_defines_survives_one_death` passes with two workers, and is expected to fail with one.
