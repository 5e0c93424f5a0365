# V32: a function that a task renamed comes back unchanged

**Found by:** An independent tester.

**How it showed.** A task changed the `__name__` and `__doc__` of a script's function and returned it. The client got its own, as it was.

**Cause.** Since the fix of V24, an unchanged function is taken for the client's own, and `_state` in `values/scripts.py` ignores those attributes. This was read from the code.

**Fix.** Open, and no fix has been tried. `_state` should include them.

**Test.** `tests/bugs/client/renamed_function_comes_back_unchanged.py`, expected to fail.

**Cost.** None that we know of.
