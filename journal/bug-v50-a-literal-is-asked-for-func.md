# V50: a dictionary that makes its attributes gains a key

**Found by:** An independent tester.

**How it showed.** Such a dictionary was a node of a graph. It had a new key, `func`, in the task and in the script.

**Cause.** The compiler asked every node for `func`, to see whether it was a task.

**Fix.** It asks in a way that runs no `__getattr__` (`graph/probing.py`).

**Test.** `test_a_literal_that_makes_its_attributes_is_not_asked_for_any`, which runs the tester's case.

**Cost.** None that we know of.
