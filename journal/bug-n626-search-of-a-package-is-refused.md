# N626: a search of a package fails at a refused module

**Found by** an independent tester.

**How it showed.** `hasattr` over a package's globals failed the task, if one submodule had set a library up. 0.4.0 ran it.

**Cause.** A submodule that waits to be loaded was loaded at any look.

**Fix.** A refused one answers from the plan for a name that it does not have.

**Cost.** None.

**Test.** `test_a_search_of_a_package_passes_over_its_refused_module`.
