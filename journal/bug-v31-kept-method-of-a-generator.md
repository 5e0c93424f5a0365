# V31: a generator's method in a result repeats its numbers

**Found by:** An independent tester.

**How it showed.** A task returned an object that kept `rng.normal`. Two tasks called it, and got the same number with no error.

**Cause.** `values/codec.py` sends by name only the methods of generators that are already watched. This was read from the code.

**Fix.** Open, and no fix has been tried. It should do so for any generator's method (`randomness.is_method`).

**Test.** `tests/bugs/client/kept_method_in_a_result_repeats_its_numbers.py`, expected to fail.

**Cost.** None that we know of.
