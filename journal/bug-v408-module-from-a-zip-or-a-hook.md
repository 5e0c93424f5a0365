# V408: a module from a zip or a hook loses the script's changes

**Found by** an independent tester.

**How it showed.** `GAIN = 5` reached no task if the module came from a zip, a `.pyc` or an import hook, or had been replaced in `sys.modules`.

**Cause.** A module was own only if its loader was exactly `SourceFileLoader`.

**Fix.** It is own by its place. What has none is judged by the file that it replaces, and an object that is no module travels as the one global of a holder. A module without source cannot be searched for set-ups, so it is refused if it imports a library.

A test that pytest has rewritten stays a library (V550). Its globals hold fixtures and marks, and its top often calls `importorskip`, so an image would refuse test suites that run today.

**Cost.** A zip of libraries without their `.dist-info` is now copied, and no longer imported.

**Test.** The script of V408, and `test_a_module_without_source_is_refused_if_it_may_have_set_a_library_up`.
