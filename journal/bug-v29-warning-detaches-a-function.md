# V29: a warning leaves a script's function with old globals

**Found by:** An independent tester.

**How it showed.** A function that came back from a task which had warned kept its copies of the globals.

**Cause.** Python adds `__warningregistry__` to them, which the fix of V24 took for a change.

**Fix.** Names with double underscores are not compared.

**Test.** `tests/bugs/client/warning_detaches_a_function.py`.

**Cost.** None that we know of.
