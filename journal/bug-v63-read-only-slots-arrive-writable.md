# V63: read-only arrays in slots arrive writable

**Found by:** An independent tester.

**How it showed.** A class with slots, whose `__setattr__` makes its arrays read-only, arrived with writable ones. V57's fix caused it.

**Cause.** A copy of an array is writable, and that method is no longer called.

**Fix.** An array in such a slot is made read-only again if it was so (`values/subclasses.py`).

**Test.** `test_an_array_in_a_slot_stays_read_only`.

**Cost.** Earlier releases cannot load such a pickle.
