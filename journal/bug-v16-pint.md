# V16: a quantity changes its registry

**Found by:** An independent tester.

**How it showed.** With an application registry of the analyst's own, conversions on workers gave the default registry's numbers.

**Cause.** Pint pickles only the names of units, and a registry cannot be pickled.

**Fix.** The application registry travels with each graph, as its options and the units, prefixes and dimensions in which it differs from the default (`values/units.py`). If it is a module's global, as MetPy's is, workers use that module's, since quantities of two registries do not mix. A quantity of any other registry raises where its unit, or a unit that its registry redefined, means something else. Contexts that convert between dimensions do not travel, so such a conversion raises.

**Test.** `test_tasks_have_the_application_registry_of_their_graph`, `test_a_unit_that_is_only_converted_to_is_the_analysts_too` and the test before it. They need pint.

**Cost.** A client that has used pint builds one more registry, once.
