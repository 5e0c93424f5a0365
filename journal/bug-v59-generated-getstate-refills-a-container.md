# V59: a generated `__getstate__` makes a container convert again

**Found by:** An independent tester.

**How it showed.** A `dict` that prefixes its keys gave `run/run/a`, and a bounded `OrderedDict` was refused, if an item was a frozen dataclass with slots or an attrs object. V52's fix caused it.

**Cause.** The hooks that those libraries generate were taken for the analyst's own, which may leave out what the container's writer gives back.

**Fix.** A hook whose code is that of `dataclasses` or attrs does not count (`values/subclasses.py`).

**Test.** `tests/bugs/client/generated_getstate_refills_a_container.py`.

**Cost.** None.

**What that caused.** Another tester's items had an attribute that was no field, which the generated hook left out and only the container's writer gave back. A further tester put it in a base's slot. Such items count as before (`item_loses_what_its_container_gave.py`, `item_loses_a_slot_that_its_container_gave.py`). So their container converts them again, which is open under K9 (`item_with_more_than_fields_is_converted_again.py`).
