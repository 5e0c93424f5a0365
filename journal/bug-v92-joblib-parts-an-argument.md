# V92: joblib parts a large argument from the others

**Found by:** An independent tester.

**How it showed.** A call that left one member out of a list, by `is`, left none out from joblib's second batch with that array on. The same happened to a method's own attribute, and an array no longer shared memory with its view. `submit` gave the serial answer.

**Cause.** `TidegraphBackend._shared` swaps an argument of over 1 MiB for a scattered future, without asking whether the call's function or other arguments hold it or share its memory.

**Fix.** An argument is swapped only if the batch's functions and other arguments hold nothing of it and share none of its memory. Comparing only the bounds of two views would have sent `data[:, :-1]` with every batch, because of `data[:, -1]`.

**Test.** `tests/bugs/client/joblib_parts_an_argument_from_the_others.py`.

**Cost.** Such an argument goes with each batch, as what holds it already did. A batch with a large repeated argument is walked once more.
