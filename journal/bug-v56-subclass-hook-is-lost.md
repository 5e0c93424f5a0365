# V56: what `__init_subclass__` did is lost, or done wrongly, in a task

**Found by:** An independent tester.

**How it showed.** A default that the hook gave each subclass was missing, which V44's fix caused. A subclass of `Base[int]` was counted twice. A hook that did run marked a class as abstract, since it saw no methods.

**Cause.** The default was the same object as the base's, so it was not sent (V55). `Base[int]` is no class, so its hook was not found. A copy is made bare, and filled afterwards.

**Fix.** V55's, and bases are resolved before their hooks are looked for. A new copy loses any attribute that its hooks gave it and the original lacks (`values/lineage.py`, `values/classes.py`).

**Test.** `tests/bugs/client/subclass_hook_is_lost.py`.

**Cost.** A class with such a hook is sent with a list of its names, which earlier releases cannot load.
