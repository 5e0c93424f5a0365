# A script's class with slots cannot come back, and an enumeration loses its attributes

**Found by:** An independent tester.

**How it showed.** A task that returned a `dataclass(slots=True)` of the script failed, as did one that read what an `Enum`'s `__init__` had set.

**Cause.** Cloudpickle rebuilds the first without its slots, so that its objects have a dictionary, and the members of the second without their `__init__`.

**Fix.** The slots and the members' attributes travel with the class (`values/classes.py`).

**Test.** `test_slots_and_an_enumerations_attributes_travel`.

**Cost.** None that we know of.
