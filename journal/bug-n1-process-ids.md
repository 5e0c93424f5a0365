# N1: a deterministic value fails after one death

**Found by:** An independent tester.

**How it showed.** Futures and persisted values made from netCDF files, KD-trees or `itertuples` were blamed for being random.

**Cause.** A fingerprint is of the pickle, and those held ids or addresses of their process, or memory that was never written.

**Fix.** A result's pickle leaves out the ones that we know (`values/process_ids.py`): xarray's file ids and locks, the pointers in SciPy's trees, the unused parts of its splines' work arrays, and the ids of plain named tuples. Any other class that a task defines is named after that task (`values/makers.py`). For values of every other kind, [K12](bug-k12-one-death-fails-unseeded-values.md) makes a second copy.

**Still open** after the loss of both workers, or of a lone one, for values that do differ. `masked_all` is one: its `data` is whatever was in memory, and a reader can see it. Blanking what lies under a mask would change the many arrays that have real data there. Nothing that can tell a changed value from the lost one can accept it.

We tried having glibc fill all new memory (`M_PERTURB`), in a plain process. `masked_all` of 5,000 and of 500,000 elements then had the same bytes in two runs, but not of 100, since NumPy reuses small blocks by itself. It also made arithmetic on chunks of 1 MB and 24 MB about a sixth slower, for every task. So it was left out.

**Test.** `tests/values/test_stable_pickles.py` and `test_an_object_of_a_class_that_its_task_defines_survives_one_death`. `test_a_value_with_unwritten_memory_survives_its_only_worker` is expected to fail.

**Cost.** None that we know of.

[Steady fingerprints](steady-fingerprints.md) do not help here, since these values really differ.
