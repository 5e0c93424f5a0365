# N44: `da.random.default_rng` rejects a task's generator

**Found by:** An independent tester.

**How it showed.** It raised that `tidegraph` has no attribute `random`.

**Cause.** Dask chooses its array library by the module of a generator's bits, and the subclass that watches them had ours.

**Fix.** It has NumPy's (`values/randomness.py`).

**Test.** `tests/bugs/client/dask_random_in_a_task_rejects_its_generator.py`.

**Cost.** None that we know of.
