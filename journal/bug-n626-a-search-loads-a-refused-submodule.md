# N626: a search of a package loads a refused submodule

**Found by:** An independent tester, in the fix for [V411](bug-v411-a-package-lacks-its-submodules.md).

**How it showed.** `hasattr` over a package's globals failed its task, for a submodule that had set a library up.

**Cause.** Any look into a waiting submodule loaded it.

**Fix.** A name that the plan does not list is absent, with no load. An assignment now loads the module first, since a later load would have undone it.

**Cost.** A submodule of its own class is loaded with its package.

**Test.** `test_a_package_lists_a_submodule_without_loading_it`.
