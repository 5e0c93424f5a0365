# N136: a notebook's module is lost after chdir

**Found by** an independent tester.

**How it showed.** A notebook imported a module beside it, or through `sys.path.append("../src")`, and then changed to its data folder. Every task of that module raised `ModuleNotFoundError`, with a note that blamed confinement.

**Promise.** A right program is refused.

**Cause.** `client/environment._strays` tells executors a module's home only if the search path now finds another of that name. If it finds none, the home is left out.

**In af1c33f2.** It fails there too.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/analyst/notebooks_module_is_lost_after_chdir.py`, and with `--relative`.
