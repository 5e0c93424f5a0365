# N34: the only draw from a generator is refused if two methods share a decorator

**Found by:** An independent tester.

**How it showed.** Two methods of an object that holds a generator were tasks. Only one drew from it, and that raised.

**Cause.** The fix of K8 tells kinds of task apart by their code (`graph/recipes/draws.py`), which here is the decorator's. Two partials of one function look alike too.

**Fix.** Open, and no fix has been tried. Following `__wrapped__` would mend the first. Undoing K8's fix would bring back equal numbers with no error.

**Test.** `tests/bugs/client/decorated_methods_refuse_the_only_draw.py`, expected to fail.

**Cost.** None that we know of.
