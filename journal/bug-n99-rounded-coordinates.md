# N99: a repeat is refused if its coordinates are stored rounded

**Found by** an independent tester. The very same append was refused where times were stored as floats or with a scale factor.

**Cause.** [T111's fix](bug-t111-old-record-overwrites-other-days.md) compared decoded values.

**Fix.** The call's coordinates are encoded as the store's are, and then compared.

**Cost.** None.

**Test.** `test_a_repeat_is_known_though_its_coordinates_are_stored_rounded`.
