# V31: a generator's method in a result repeats its numbers

**Found by:** An independent tester.

**How it showed.** A task returned an object that kept `rng.normal`. Two tasks called it, and got the same number with no error.

**Cause.** `values/codec.py` sent by name only the methods of generators that were already watched. Any other arrived as the plain class's function, bound to a watched copy, and so went round its guard.

**Fix.** Every pickler sends any generator's method by its name.

**Test.** `test_two_that_draw_from_one_state_do_not` and `tests/bugs/client/kept_method_in_a_result_repeats_its_numbers.py`.

**Cost.** None that we know of.
