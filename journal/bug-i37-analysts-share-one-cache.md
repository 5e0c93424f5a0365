# I37: all analysts share one stand-in for ~/.cache

**Found by:** An independent tester.

**How it showed.** A function kept its user's mask in the folder that `platformdirs.user_cache_path` names. After one analyst had run it, another's task silently got her mask instead of making his own.

**Cause.** `runtime/worker/protection.py` makes one `LibraryCache` for the worker, and `confinement._name_cache` gives it to every executor as `XDG_CACHE_HOME`, whoever it serves. No page says that it is shared.

**Fix.** An executor moves to its analyst's own folder inside that one, before it is warmed or opens a graph (`confinement/caches.py`). Like all of the temporary folder, it is still open to a task that goes looking.

**Cost.** Each analyst fills a cache of their own.

**Test.** `tests/bugs/isolation/analysts_share_one_cache_folder.py`.
