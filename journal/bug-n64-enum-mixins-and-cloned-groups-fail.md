# N64: two kinds of enumeration cannot be sent, and a grouped bag cannot be cloned

**Found by:** An independent tester.

**How it showed.** A script's enumeration with an abstract class or `date` as a base could not be loaded by a task. A `clone` of a grouped bag raised "Cannot fuse tasks with multiple outputs". All work serially.

**Cause.** From reading, and not traced. `_make_enum` in `values/classes.py` makes the class with its last base's metaclass, which conflicts with the abstract class's. A member that is a `date` is made from its value, and not from its arguments. `clone` presumably does not rename the references in an exchange's tasks.

**Fix.** Open. It was found too late for a fix to be tested, and none has been tried. All three fail with an error.

**Test.** `tests/bugs/client/enum_mixins_and_cloned_groups_fail.py`, expected to fail.

**Cost.** None that we know of.
