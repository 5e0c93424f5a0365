# N43: a module's pint constant stops mixing with tasks' quantities

**Found by:** An independent tester.

**How it showed.** After a graph with other settings, tasks raised that their quantities had different registries.

**Cause.** The fix of V16 built a new registry at each change of settings, while executors keep modules.

**Fix.** The executor's own registry is changed in place, and changed back.

**Test.** `tests/bugs/client/pint_constant_of_a_module_has_another_registry.py`. It needs pint.

**Cost.** None that we know of.
