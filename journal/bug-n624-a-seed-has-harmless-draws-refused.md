# N624: the script's seed has harmless draws refused

**Found by:** An independent tester, in the fix for [V418](bug-v418-the-scripts-seed-misses-tasks.md).

**How it showed.** After `np.random.seed(0)` in the script, a second task that called `LassoCV`, liblinear, `HistGradientBoostingRegressor`, `logm` or a barycentric `interp` was refused. 0.4.0 gave the serial answers.

**Cause.** Each draws from NumPy's shared generator, and nothing shows whether the answer depends on the number.

**What was tried.** Draws for pauses and for an email's boundaries get a generator of their own, and four of scikit-learn's models are excused for the one number that they drop. `LassoCV` cannot be excused whole, since its splitter may really shuffle. To excuse every library would bring V418 back for `KMeans` and its like, whose answers would silently differ from run to run. 
**Fix.** The excuse is now given where the number is drawn, and not for a whole fit. Coordinate descent, libsvm, liblinear's Newton solvers and boosting on a small table get a generator over the same bits, whose integers count as unused. The stream moves as it does serially, a splitter that shuffles still counts, and a fit's threads do no harm. A first version also excused `logm` and barycentric interpolation, since only rounding depends on their draws. An independent tester then got other digits than the serial run's in 19 of 24 cells (V734), so they raise again.

**Cost.** Two reads of the generator's state for each such draw, and only after a seed.

**Still open** for any other call that draws and would give the same answer anyway. Nothing outside a library can tell that from a real use.

**Test.** `test_any_number_of_tasks_may_draw_a_seed_that_they_do_not_use`. The rest is in `tests/bugs/test_scripts_changes.py`.
