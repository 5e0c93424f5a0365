# V43: members of a script's enumeration lose their `__doc__` and further values

**Found by:** An independent tester.

**How it showed.** A task saw `None` for a `__doc__` that `__new__` had set. A second value of a member raised, or silently gave the default of `_missing_`. An enumeration also lost its own metaclass, and could not find a value whose class named it.

**Cause.** Members are made [with none of the script's code](bug-v34-enumerations.md). Every attribute whose name began and ended with `_` was left out, as were the table of values and the metaclass. In a cycle, values were hashed before their class had its `__hash__`.

**Fix.** Only the attributes that `enum` itself sets are left out, and further values are sent with the class (`values/classes.py`). It is given its metaclass once it has been made. A value that is not found is looked for again by the hashes as they now are.

**Test.** `test_a_task_can_use_a_scripts_definition` and `tests/bugs/client/enum_members_lose_docs_and_aliases.py`.

**Cost.** None that we know of.
