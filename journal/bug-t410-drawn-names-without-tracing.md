# T410: tasks collide at a module's scratch file where tracing is refused

**Found by** an independent tester.

**How it showed.** Four tasks gave (3, 1, 0, 1) for (0, 1, 2, 3), with no fault.

**Cause.** Turns need the recorder, and without one the drawn names were ignored.

**Fix.** Such a graph is refused there, even under the waiver. Refusing only at a use was weighed, but compiled code's uses cannot be seen.

**Cost.** So is a module that draws a name and never writes to it.

**Test.** `test_even_then_a_modules_drawn_name_is_refused` in `tests/faults/test_undoing_machines.py`.
