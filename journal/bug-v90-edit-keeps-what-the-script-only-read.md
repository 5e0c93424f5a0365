# V90: after an edit, tasks keep old values that the script had only read

**Found by:** An independent tester.

**How it showed.** The script reads a module's object, which fills a cache in it, and then the module is edited. A task should see all of the edit, but mixes the new code with the old object.

**Cause.** A global counts as the script's change if its description differs from the import's. Reading does that to a `cached_property`, an object's cache, a `DataArray`, a sparse matrix or a `defaultdict`, so the old object replaces the edited one.

**Fix.** Where an edit bears on an object that the script has not replaced, its caches, and its parts that cannot be compared entry by entry, are the edit's (`module_values.merged`).

**Test.** `tests/bugs/analyst/edit_keeps_what_the_script_only_read.py`.

**Cost.** None.
