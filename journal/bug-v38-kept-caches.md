# V38: a kept function ignores `cache_clear` and `register`

**Found by:** An independent tester.

**How it showed.** A persisted function went on using a cache that the analyst had cleared.

**Cause.** [N53](bug-n53-script-definitions.md) sent a cache's entries, but a global's digest left them out, and likewise the registry of `singledispatch`.

**Fix.** The digest has both. An entry that came with a cache is also given only once, so that the new cache can evict it.

**Test.** `tests/bugs/client/kept_function_ignores_cache_clear.py`.

**Cost.** None that we know of.
