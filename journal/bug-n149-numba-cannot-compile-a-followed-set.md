# N149: numba cannot compile a followed set

**Found by** an independent tester.

**How it showed.** A module made an array from a set of codes, and its `njit` function called `set(CODES)`. The task raised numba's `TypingError`.

**Promise.** The answer of a serial run (B1).

**Cause.** V106's fix (`module_orders._Following`) adds a call around that expression, which numba cannot compile.

**In af1c33f2.** It is right there, so this is a regression.

**Fix.** A function with a decorator such as `njit` is left as it is (`executor/module_orders.py`).

**Test.** `tests/bugs/analyst/numba_cannot_compile_a_followed_set.py`.
