# N86: a reload makes another module's tasks fail (open)

**Found by:** An independent tester.

**How it showed.** One module filled a cache as it was imported, and was reloaded. Tasks of another, which registers an Arrow type as it is imported, then raised that it was already defined. A slow import is repeated too.

**Cause.** After an edit, an executor imports all the analyst's modules afresh in the same process. [V60](bug-v60-reload-and-a-look-keep-an-old-cache.md)'s fix extends that to such a reload.

**Fix.** Open. Undoing V60's fix would bring back a silently stale value, which is worse than this error. Each set of modules would need an executor of its own, which was not built.

**Test.** `tests/bugs/client/reload_imports_other_modules_again.py`, expected to fail.

**Cost.** None that we know of.
