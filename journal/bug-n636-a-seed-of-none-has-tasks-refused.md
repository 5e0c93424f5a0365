# N636: a seed of None has tasks refused

**Found by:** An independent tester, in the fix for [V418](bug-v418-the-scripts-seed-misses-tasks.md).

**How it showed.** A script called `np.random.seed(None)` and drew a number. Its tasks that drew were then refused. 0.4.0 ran them.

**Cause.** NumPy's generator shows that `seed` was called, but shows that it had no argument only until the next draw.

**What was tried.** Running the generator backwards finds a real seed, but only within a bound, and a script that seeds may draw millions of numbers. To take "not found" for chance would be silently wrong for those. A wrapper around `numpy.random.seed` would be another function than the one that numba knows.

**Fix.** From Tidegraph's import on, the script's generator has bits of a subclass, in the same state, which hear of each seeding (`integrations/in_client/numpy_seeding.py`). They note which seeding each state was read under. So a state that is put back belongs to its old seeding, or to none, and any other counts as a seed. That also mends `set_state` for V418.

**Cost.** None for a draw. What the script did before it imported Tidegraph is judged by the state alone, as before.

**Test.** `test_a_seed_of_none_is_none_even_after_draws` and the next four, in `tests/client/test_scripts_seeds.py`.
