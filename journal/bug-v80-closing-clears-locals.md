# V80: closing a file dropped variables that `exec` had set

**Found** by an independent tester. A sum was 0 for 30. It was never released.

**Cause.** The search for later appends read a frame's variables, and cleared Python's copy of them so as not to keep files open. That copy is where `exec` puts its own.

**Fix.** The search was withdrawn: see [T116](bug-t116-unseen-writers.md).

**Test.** `tests/bugs/writers/closing_a_file_clears_locals.py`.
