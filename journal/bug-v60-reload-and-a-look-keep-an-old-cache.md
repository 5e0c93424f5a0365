# V60: after a reload and a look at the new value, tasks keep the old one

**Found by:** An independent tester.

**How it showed.** A data file changed, the script reloaded its module and called the cached function, and tasks silently gave the old value. V51's fix caused it.

**Cause.** The client cannot tell a cache that the import filled from one that was called since, so it left both alone.

**Fix.** It need not tell. After such a reload, executors import the analyst's modules afresh, as they do after an edit (`graph/recipes/module_caches.py`, `runtime/executor/modules.py`).

**Still open.** A module that workers import by themselves, as through `PYTHONPATH`, is not imported again. Nor is one that the script first imports after tasks have used it. That is under K8.

**Test.** `tests/bugs/client/reload_and_a_look_keep_an_old_cache.py`.

**Cost.** Such a reload loses the executors' state of the analyst's other modules too. Earlier workers ignore it.
