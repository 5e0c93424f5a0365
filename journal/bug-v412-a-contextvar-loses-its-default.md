# V412: a ContextVar loses its default

**Found by:** An independent tester.

**How it showed.** `get()` raised `LookupError` in tasks, or a handler of that gave a wrong answer.

**Cause.** The default was read by `get(marker)`, whose argument comes before it.

**Fix.** It is read by `get()` in an empty context.

**Cost.** None.

**Test.** V412's script, and `tests/client/test_faithful_copies.py`.
