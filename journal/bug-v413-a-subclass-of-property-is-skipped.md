# V413: a subclass of property is skipped

**Found by:** An independent tester.

**How it showed.** A setter did not run in tasks, and a read gave an object that was not `None`.

**Cause.** Only `property` itself was copied. A subclass got a stand-in, which was no descriptor, so Python passed it by.

**Fix.** Subclasses of `property`, `classmethod` and `staticmethod` are copied with their attributes. A stand-in in a class has whichever of `__get__`, `__set__` and `__delete__` its original has. It now also refuses assignments, comparisons and every operator, and a task that catches its refusal of `isinstance` fails all the same.

**Cost.** None.

**Test.** V413's script, and `tests/client/test_faithful_copies.py`.
