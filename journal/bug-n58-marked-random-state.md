# N58: sending a `RandomState` changes its hash

**Found by:** An independent tester.

**How it showed.** `joblib.Memory` missed a call that it had cached, and Dask's token changed.

**Cause.** The mark of [N39](bug-n39-unused-draws-are-refused.md) is in its state, and so in its pickle.

**Fix.** Open. A `RandomState` takes no attributes and cannot change class, so its state is the only place that we found for a mark. Without one, every call after a `seed` is refused, which is worse than work that is done again.

**Test.** `tests/bugs/client/sending_a_random_state_changes_its_hash.py`, expected to fail.

**Cost.** None that we know of.
