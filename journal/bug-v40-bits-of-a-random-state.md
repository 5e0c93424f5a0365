# V40: tasks that give a shared `RandomState` to `default_rng` repeat its numbers

**Found by:** An independent tester.

**How it showed.** Six tasks that called SciPy's `bootstrap` with one `RandomState` gave one answer.

**Cause.** `default_rng` takes its `_bit_generator`, which was guarded only on a `Generator`.

**Fix.** It is guarded on both, as in [V28](bug-v28-draws-through-the-bits.md).

**Test.** `tests/bugs/client/default_rng_of_a_random_state_repeats_numbers.py`.

**Cost.** None that we know of.
