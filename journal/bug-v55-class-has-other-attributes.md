# V55: a script's class has other attributes in a task

What this entry calls open now gives the serial answer, raises, or is a stated limit: see [copies that differ](copies-that-differ.md).

**Found by:** An independent tester.

**How it showed.** Columns that were listed from `vars(cls)` came in alphabetical order, so a year was read as a day. A class with two bases inherited 1000 where it said 1. A nested class lost its qualified name. A `TypedDict` that was derived from another could not be loaded.

**Cause.** Cloudpickle sorts a class's attributes, leaves out any that is the same object as a direct base's, and sends no `__qualname__`.

**Fix.** They are sent in their order, with that name (`values/classes.py`). One is left out only if it would be inherited anyway from a class that travels by name, whose object a copy would be parted from. A copy is registered with those of `collections.abc` and `numbers` that the original was.

**Still open.** Any other module's `register`. The class has no trace of it, and naming every abstract class that has it would make workers import modules that the task never uses, and may lack.

**Test.** `tests/bugs/client/class_has_other_attributes.py`, whose `--registered` is expected to fail.

**Cost.** A few bytes for each class.
