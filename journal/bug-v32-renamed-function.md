# V32: a function that a task renamed comes back unchanged

**Found by:** An independent tester.

**How it showed.** A task changed the `__name__` and `__doc__` of a script's function and returned it. The client got its own, as it was.

**Cause.** Since the fix of V24, an unchanged function is taken for the client's own, and `_state` in `values/scripts.py` ignored those attributes.

**Fix.** A function is unchanged only if its names, module, docstring, code and annotations are the very objects that it came with.

**Test.** `test_a_scripts_function_comes_back_as_a_task_has_labelled_it` and `tests/bugs/client/renamed_function_comes_back_unchanged.py`.

**Cost.** None that we know of.
