# N624: the script's seed has harmless draws refused

**Found by:** An independent tester, in the fix for [V418](bug-v418-the-scripts-seed-misses-tasks.md).

**How it showed.** After `np.random.seed(0)` in the script, a second task that called `LassoCV`, liblinear, `HistGradientBoostingRegressor`, `logm` or a barycentric `interp` was refused. 0.4.0 gave the serial answers.

**Cause.** Each draws from NumPy's shared generator, and nothing shows whether the answer depends on the number.

**What was tried.** Draws for pauses and for an email's boundaries get a generator of their own, and four of scikit-learn's models are excused for the one number that they drop. `LassoCV` cannot be excused whole, since its splitter may really shuffle. To excuse every library would bring V418 back for `KMeans` and its like, whose answers would silently differ from run to run. We kept the error.

**Open.**

**Test.** `tests/bugs/test_scripts_changes.py`.
