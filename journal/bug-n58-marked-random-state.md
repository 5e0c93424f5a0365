# N58: sending a `RandomState` changes its hash

**Found by:** An independent tester.

**How it showed.** `joblib.Memory` missed a call that it had cached, and Dask's token changed.

**Cause.** The mark of [N39](bug-n39-unused-draws-are-refused.md) is in its state, and so in its pickle.

**Fix.** All that `seed` resets is in the state, so the mark stays there. But once the client has marked one, it registers a reducer with `copyreg` that leaves the mark out. Python's picklers, cloudpickle, joblib's hasher and `copy` all use that. A reducer that is there already is left alone.

**Test.** `test_sending_one_does_not_change_its_pickle` and `tests/bugs/client/sending_a_random_state_changes_its_hash.py`.

**Cost.** `get_state` still has `-0.0` as its unused number, which equals `0.0`.
