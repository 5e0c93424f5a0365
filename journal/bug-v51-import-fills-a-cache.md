# V51: executors empty a cache that an import has filled

**Found by:** An independent tester.

**How it showed.** A module filled a cached registry as it was imported. After a reload, or after the script imported a module that only tasks had used, tasks found it empty and gave 7 for 280. V46's fix caused it.

**Cause.** The client took any module that it had not seen before for one whose caches are empty. Executors emptied theirs, and did not run the import again.

**Fix.** An import or a reload counts as a `cache_clear` only for a cache that is still empty at the next submission (`graph/recipes/module_caches.py`). Otherwise executors keep theirs, as they do the rest of a module's state if its file is unchanged. That is under K8.

**Test.** `tests/bugs/client/import_fills_a_cache_that_is_emptied.py`.

**Cost.** A reload that is followed by a call in the script no longer emptied the executors' caches, which [V60](bug-v60-reload-and-a-look-keep-an-old-cache.md) mends.
