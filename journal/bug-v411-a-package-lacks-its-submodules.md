# V411: a package lacks the submodules that it discovered

**Found by:** An independent tester.

**How it showed.** A loop over a package's plugins, by `inspect.getmembers` or `globals()`, found none in tasks.

**Cause.** A submodule that no statement of the package imports was given only by a module's `__getattr__`, which listings and globals pass by.

**Fix.** The package has each submodule, in the script's order. One that no task has imported is an empty module of a class that loads it at the first look into it. To load them all at once would import every submodule's libraries, and spread one's refusal to all.

**Cost.** A compiled submodule is now imported with its package.

**Test.** V411's script, and `tests/client/test_faithful_copies.py`.
