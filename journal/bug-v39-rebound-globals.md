# V39: a kept function is silently wrong about a global that was bound again

**Found by:** An independent tester.

**How it showed.** What stood for a global too large to send was just false to `isinstance`. An `h5py` dataset or a module that was bound again stayed the old one.

**Cause.** The stand-in of [V24](bug-v24-functions-come-back-as-copies.md) did not guard `__class__`. Datasets had no digest, and modules were not noted.

**Fix.** `isinstance` raises. A dataset's digest is of its path and name, modules are noted, and the client knows any other global that has no digest by its identity. `is` and `type` cannot be made to raise.

**Test.** `tests/bugs/client/kept_function_is_silently_wrong_about_a_rebound_global.py`.

**Cost.** None that we know of.
