# V34: a member of a script's enumeration is another number in a task

**Found by:** A developer, on an independent tester's lead that some enumerations could not be sent.

**How it showed.** A member whose `__new__` made it the number 1 with the value 10 was the number 10 in a task, with no error. One whose value was a function arrived as that function. Aliases were missing, and enumerations with an inherited `__new__` or a dataclass as a base could not be loaded.

**Cause.** Cloudpickle defines the class again from its members' values, which need not be what `__new__` was given, and sends a member as its value.

**Fix.** Members are made from what they are, with none of the script's code (`values/classes.py`). One goes by its name unless its value is a whole number or text. An enumeration with slots, with a base such as `date`, or with an attribute that cannot be pickled is still defined in cloudpickle's way.

**Test.** `test_a_task_can_use_a_scripts_definition`.

**Cost.** None that we know of.
