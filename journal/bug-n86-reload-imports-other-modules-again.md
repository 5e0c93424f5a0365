# N86: an edit makes another module's tasks fail

**Found by:** An independent tester.

**How it showed.** One module was reloaded. Tasks of another, which registers an Arrow type as it is imported, then raised that it was already defined.

**Cause.** After an edit, an executor imports all the analyst's modules afresh in the same process. [V60](bug-v60-reload-and-a-look-keep-an-old-cache.md)'s fix extended that to some reloads.

**Fix.** A reload runs only that module again ([V68](bug-v68-reload-is-ignored.md)). After an edit, an executor makes way for a new one before it takes up the next graph, as it does after a library's upgrade. Keeping the unedited modules was rejected: an edited one would add itself to their registers a second time.

**Test.** `tests/bugs/client/reload_imports_other_modules_again.py` and `test_an_edit_imports_no_other_module_again`.

**Cost.** After an edit, executors import their libraries again too.
