# V92: joblib parts a large argument from the others

**Found by:** An independent tester.

**How it showed.** A call that left one member out of a list, by `is`, left none out from joblib's second batch with that array on. The same happened to a method's own attribute, and an array no longer shared memory with its view. `submit` gave the serial answer.

**Cause.** `TidegraphBackend._shared` swaps an argument of over 1 MiB for a scattered future, without asking whether the call's function or other arguments hold it or share its memory.

**Fix.** None yet.

**Test.** `tests/bugs/client/joblib_parts_an_argument_from_the_others.py`.
