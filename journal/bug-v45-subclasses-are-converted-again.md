# V45: a subclass of a built-in type is converted again on every trip

**Found by:** An independent tester.

**How it showed.** A named tuple whose `__new__` turned degrees into radians came back converted twice, and likewise a `dict` whose `__setitem__` converted. An exception that a task returned had its message formatted twice, or could not be loaded. A member of an enumeration was looked up by its metaclass's own `__call__`, and came out as another.

**Cause.** Python's default pickles call the subclass's own code with what it has already produced.

**Fix.** If the analyst wrote such a method, and the class does not say how it is pickled, the object is rebuilt by its built-in base (`values/subclasses.py`, and `values/sets.py`). A number's, string's, tuple's or frozenset's constructor is still asked first, since it may keep one object for each value, and its answer is used only if it is the same. A member goes by its name if its enumeration has a metaclass of its own.

**Still open,** under [K9](bug-k9-identity.md), for an installed library's class, which may count on being called, and for a subclass of anything but a number, string, tuple, list, set, exception, `dict`, `OrderedDict` or `defaultdict`. A `Counter` or a `date` has a pickle of its own, which calls the class. A mutable class with its own `__new__` keeps its default pickle too, as does a `defaultdict` whose attributes cannot be pickled. An independent tester showed that rebuilding those doubled a singleton, and refused a lock.

**Test.** `tests/values/test_subclasses.py`, whose `Counter` is expected to fail, and `tests/bugs/client/subclass_is_converted_again.py`.

**Cost.** The attributes of the first such `defaultdict` are pickled twice. Such containers can be nested less deeply, though 240 levels still travel. Earlier releases cannot load these pickles.
