# N136: a notebook's module is lost after `chdir`

**Found by:** An independent tester.

**How it showed.** After `import helper` and `%cd data`, every task of that module raised `ModuleNotFoundError`.

**Cause.** Executors were told a module's home only if the search path now found another of that name.

**Fix.** They are also told if it finds none (`client/environment.py`).

**Test.** `tests/bugs/analyst/notebooks_module_is_lost_after_chdir.py`.

**Cost.** None that we know of.
