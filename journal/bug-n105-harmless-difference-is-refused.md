# N105: a module's value that differs harmlessly is refused (open)

**Found by:** An independent tester.

**How it showed.** Tasks raised over a large inverse that BLAS had rounded otherwise with more threads, a long list that they only add to, a log that the script had opened, and a script's function in a module's list.

**Cause.** By [the design](modules-as-the-script-has-them.md), what differs and cannot be sent raises when it is used.

**Fix.** Open. Caches and work buffers are recognised by their source. These look like values that matter, so they would have to be sent.

**Test.** `tests/client/test_module_values.py` has the list, expected to fail.

**Cost.** These programs ran before, though not always with the serial answer.
