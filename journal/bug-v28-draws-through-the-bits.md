# V28: numba and SciPy's QMC repeat a shared generator's numbers

**Found by:** An independent tester.

**How it showed.** Calls that shared a generator gave equal numbers with no error, if they handed it to numba or to `qmc`, or looked at its state first.

**Cause.** Only a copy's methods were guarded, and those go to its bits.

**Fix.** Once a task has looked at a copy's state or bits, it is judged when the task returns: by whether it has moved or spawned, and was not seeded or put back (`values/randomness.py`).

**Test.** `tests/bugs/client/numba_and_qmc_repeat_random_numbers.py`.

**Cost.** Such a task raises only at its end.
