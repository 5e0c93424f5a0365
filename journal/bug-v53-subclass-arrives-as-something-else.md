# V53: a subclass of a built-in type arrives as something else

What this entry calls open now gives the serial answer or raises: see [copies that differ](copies-that-differ.md).

**Found by:** An independent tester.

**How it showed.** A `defaultdict` lost its attributes, a `dict` that was its own `__dict__` came apart from it, a subclass of `numpy.float64` lost its class, and a `float` gained an attribute that its `__new__` sets by default.

**Cause.** Their bases' pickles have no room for those. And V45 kept whatever a constructor gave, if its value was the same.

**Fix.** Those are sent too, for an analyst's class that does not say how it is pickled. Attributes that cannot be pickled are still left to the constructor. What `__new__` gives is kept only if it gives the same object twice (`values/subclasses.py`).

**Still open.** A `__new__` that both converts its argument and keeps one object for each value notes a value that nobody made. Not asking it doubled singletons (V45), and which kind it is shows only by asking.

**Test.** `tests/bugs/client/subclass_arrives_as_something_else.py`, whose `--interned` is expected to fail, and `test_attributes_that_a_base_leaves_out_are_kept_if_they_can_be`.

**Cost.** Such attributes are pickled twice, and such a `__new__` is called twice.
