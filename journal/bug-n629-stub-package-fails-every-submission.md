# N629: a stub package fails every submission

**Found by** an independent tester.

**How it showed.** With a stub in `sys.modules` whose `__path__` was empty, each submission raised `unhashable type: 'list'`.

**Cause.** The fix for V408 gave that list to a cached function.

**Fix.** It gives a tuple.

**Cost.** None.

**Test.** `test_a_stub_package_is_no_own_module`.
