# V58: a script's function misses globals that it does not name plainly

What this entry calls open now gives the serial answer or raises: see [copies that differ](copies-that-differ.md).

**Found by:** An independent tester.

**How it showed.** `globals().get(f"fix_{station}", float)` gave its default in a task, with no error, as did `getattr` on the script's module. A global in the body of a local class, or in `query("a > @LIMIT")`, raised.

**Cause.** A function travels with the globals that its own code loads by name.

**Fix.** None, and none was tried. Sending all of a script's globals would send its clients, locks and data. Sending unrelated definitions failed tasks that never used them (V44). Guessing names from a function's text would leave them unseen by the checks for shared state and for `at_most_once`, which could turn today's errors into wrong answers.

**Test.** `tests/bugs/client/function_misses_unnamed_globals.py` is expected to fail.

**Cost.** None.
