# N86: an edit makes another module's tasks fail (partly open)

**Found by:** An independent tester.

**How it showed.** One module was reloaded. Tasks of another, which registers an Arrow type as it is imported, then raised that it was already defined.

**Cause.** After an edit, an executor imports all the analyst's modules afresh in the same process. [V60](bug-v60-reload-and-a-look-keep-an-old-cache.md)'s fix extended that to some reloads.

**Fix.** A reload now runs only that module again ([V68](bug-v68-reload-is-ignored.md)). An edit still imports them all: each set of modules would need an executor of its own, which was not built.

**Test.** `tests/bugs/client/reload_imports_other_modules_again.py` passes. The edit is expected to fail in `tests/client/test_module_values.py`.

**Cost.** None that we know of.
