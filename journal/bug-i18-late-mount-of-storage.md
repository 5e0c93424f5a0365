# I18: a late second mount of the checkpoints or the mirror was not hidden

**Found by:** An independent tester.

**How it showed.** The storage was mounted at a second path while a worker ran. A task of a client that was already connected read another analyst's results there, and could write to them.

**Cause.** These folders may hang, so each is watched by a thread of its own. The fix of I15 added the search for new names only to the watch over the other paths.

**Fix.** That thread now looks for new names too, whenever the table of mounts changes.

**Test.** `tests/bugs/operating/second_mount_of_storage_comes_late.py`, also with `--mirror`.

**Cost.** A worker whose storage has a second name from the start replaces its first executors once.
