# V16: a quantity changes its registry

**Found by:** An independent tester.

**How it showed.** With an application registry of the analyst's own, conversions on workers gave the default registry's numbers.

**Cause.** Pint pickles only the names of units, and a registry cannot be pickled.

**Fix.** Partly. A quantity carries what its unit is in base units, and raises where that differs. **Still open:** a unit that is only the target of a conversion. Building an imitation of the registry on workers was rejected, since libraries such as MetPy install their own on import, and quantities of two registries do not mix.

**Test.** `test_a_quantity_is_refused_by_a_registry_in_which_it_means_something_else`, and the expected failure after it. Both need pint.
