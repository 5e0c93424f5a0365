# H85: after an error, a new call waits for one that it does not repeat

**Found by** an independent tester. It was never released.

**How it showed.** A long call is pending, and another call of its function fails. A third, with other arguments, does not start until the long one ends, though slots are free. If that one waits for it, neither ends.

**Cause.** `repeats.Family._mark` falls back on marks that every call has. Arrays have no literal, small numbers also occur in the function's pickled code, and all lambdas are one family.

**Fix.** If no literal sets a call apart, only equal arguments make a repeat. A function's literals are kept apart from its arguments', and a lambda is known by the names that it uses.

**Cost.** A repeat is missed if an array alone set it apart and another positional argument was mended. Calls that share a rare literal by chance, or differ only in the futures that they read, still wait.

**Test.** `tests/bugs/writers/new_call_waits_for_another_after_an_error.py`.
