# N636: a seed of None has tasks refused

**Found by:** An independent tester, in the fix for [V418](bug-v418-the-scripts-seed-misses-tasks.md).

**How it showed.** A script called `np.random.seed(None)` and drew a number. Its tasks that drew were then refused. 0.4.0 ran them.

**Cause.** NumPy's generator shows that `seed` was called, but shows that it had no argument only until the next draw.

**What was tried.** Running the generator backwards finds a real seed, but only within a bound, and a script that seeds may draw millions of numbers. To take "not found" for chance would be silently wrong for those. A wrapper around `numpy.random.seed` would be another function than the one that numba knows. Giving the script's generator the bits that executors use, which hear of each seeding, is the next thing to try.

**Open.** Python's `random` is not affected.

**Test.** `tests/bugs/test_scripts_changes.py`.
