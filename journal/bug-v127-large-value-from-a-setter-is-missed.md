# V127: a large value from a setter is missed

**Found by** an independent tester.

**How it showed.** The script called `set_mask` with 721 by 1440 zeros, and tasks used the default of `get_mask`, all ones. With 7 by 14 they were right. They also missed a change in place, and an argument that the script gave the getter.

**Promise.** The answer of a serial run (B1), with a module's values as the script has them at submission.

**Cause.** `module_parts._is_cache` leaves out a large part of any private global that a function fills on demand, whoever gave it its value. Executors then fill in the default.

**In af1c33f2.** It has it too.

**Fix.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.

**Test.** `tests/bugs/analyst/large_value_from_a_setter_is_missed.py`.
