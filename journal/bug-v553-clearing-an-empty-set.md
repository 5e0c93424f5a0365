# V553: clearing a set that only tasks have filled

**Found by** a developer, while fixing V405.

**How it showed.** After the script's `SEEN.clear()`, tasks still found what earlier tasks had added.

**Cause.** The script's own set was empty already, and CPython then does nothing.

| Option | Verdict |
|---|---|
| Leave a deleted entry or a larger table in the set, as for a `dict` | The script's set would then list its members in another order. A deque has no such room |
| Reload the modules whenever tasks have filled such a container | Every cache and `SEEN` would be lost between submissions |
| Give the class a `clear` that tells us | Chosen (`client/own_modules/clearing.py`) |

**Fix.** `set`, `deque` and the three mutable abstract classes get that `clear` in the script's process, once an own module holds such a container.

**Cost.** A call of Python for each `clear` of those classes in the script.

**Still open** for a class whose own `clear` reaches none of those, as an independent tester found (V735).

A reset that stores equal values, such as `X[:] = 0`, still leaves no trace. If only a module's named functions change `X`, that is the manual's "Shared state".

**Test.** `test_clearing_a_container_that_only_tasks_have_filled_reaches_them`.
