# V46: tasks ignore `cache_clear` on a module's function

**Found by:** An independent tester, by reading.

**How it showed.** A module's cached function read a file. The analyst changed the file and called `cache_clear()`, and the next graph still gave the old contents.

**Cause.** The function travels by name, so each executor has a cache of its own, of which the client's call said nothing.

**Fix.** The client gives the cached functions and methods of the analyst's own modules a `cache_clear` that notes the call. Each later graph carries those notes, and an executor empties its own cache before it runs one that has a newer note (`graph/recipes/module_caches.py`). A reload counts as such a call, within V51's limits. Importing the modules afresh would have been simpler, but would lose all their other state, and some cannot be imported twice.

What is left is under [K8](bug-k8-shared-generators.md): an installed module's cache, one of another library, and a `cache_clear` that a task calls or that was bound to another name before the first submission.

**Test.** `test_tasks_follow_a_cache_clear_in_a_module`.

**Cost.** A graph's preamble has one more field, which earlier workers ignore. Each submission looks at which of the analyst's modules have been reloaded.
