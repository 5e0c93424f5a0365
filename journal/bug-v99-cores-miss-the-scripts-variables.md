# V99: with `cores=`, NumPy misses the script's variables

**Found by:** An independent tester.

**How it showed.** A script set `OPENBLAS_CORETYPE` and `NPY_DISABLE_CPU_FEATURES` before its imports. In a plain task `a @ a` and `exp(a)` had the serial run's bits. With `cores=2` both differed.

**Cause.** `variants.resume` imports NumPy for such a task before any graph's variables are applied.

**Fix.** It no longer imports NumPy, but sets the number of threads at the end of that import.

**Test.** `tests/bugs/isolation/variable_misses_numpy_with_cores.py`.

**Cost.** None.
