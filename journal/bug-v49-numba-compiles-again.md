# V49: numba compiles a function again with a newer global

What this entry calls open now gives the serial answer or raises: see [copies that differ](copies-that-differ.md).

**Found by:** An independent tester.

**How it showed.** A function of `numba.vectorize` or `njit` had been compiled, and then a global that it names was changed. The script's own calls used the old value, and tasks the new.

**Cause.** Numba freezes globals as it compiles. Its pickle has only the Python function, so each process compiles that again.

**Fix.** Open, and none was built. We looked for the frozen values in what numba keeps of a compilation. A number is there, but an array is the script's own, and already showed the change. Nor would the old values always be right, since a serial run uses the new ones for argument types that it has not met. And numba pickles a function that another calls by itself, where we cannot step in.

**Test.** `test_a_compiled_function_keeps_the_globals_that_it_was_compiled_with`, expected to fail.

**Cost.** None.
