# V61: values whose constructors rebuild their attributes cannot be loaded

**Found by:** An independent tester.

**How it showed.** A `str` that hashes by what its `__new__` sets raised `AttributeError` when it was a key in a cycle. A `Counter` whose `__init__` makes a helper with a forwarding `__getattr__` raised `RecursionError`. The fixes of V53 and V57 caused it.

**Cause.** The first was made bare, and hashed before its state came. The second's helper was sent because it pickles, though it cannot be loaded.

**Fix.** A value whose class has its own `__hash__` or `__eq__` keeps what its `__new__` gives, as before V53. The trial of attributes asks an empty object for `__setstate__`, as loading does, if its class has the analyst's `__getattr__`. If that raises, they are left to the constructor (`values/subclasses.py`).

**Test.** `tests/bugs/client/rebuilt_attributes_cannot_be_loaded.py`. `test_a_value_with_its_own_hash_gains_no_attribute` is expected to fail.

**Cost.** Such a value can again gain an attribute that its `__new__` sets by default, which is under V53. An attribute that pickles but cannot be loaded for another reason still fails the result, loudly.
