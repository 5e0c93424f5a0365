# N109: a shipped module with a numba cache cannot be imported

**Found by:** An independent tester.

**How it showed.** Every task that used a module given to `modules=` raised "cannot cache function: no locator available", since one of its functions had `numba.njit(cache=True)`.

**Cause.** `runtime/executor/modules.py` imports shipped files from a zip archive in memory, and numba wants a source file that exists.

**Fix.** Shipped modules are real files now, except on the workers that [V88](bug-v88-shipped-package-finds-no-files.md) names.

**Test.** `tests/bugs/analyst/shipped_module_with_a_numba_cache.py`.

**Cost.** As for V88.
