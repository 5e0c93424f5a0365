# N405: tasks cannot import MetPy

**Found by:** An independent tester.

**How it showed.** Its import raised "Cannot redefine 'degrees_north'".

**Cause.** The executor had installed the script's units, which included MetPy's, and MetPy then defined them again.

**Fix.** A definition that equals one from the script is passed over.

**Cost.** None.

**Test.** N405's script, which needs MetPy, and `tests/client/test_faithful_copies.py`.
