# N45: a generator's method that a task keeps is broken once it is copied

**Found by:** An independent tester.

**How it showed.** Calling it in the client, or after `deepcopy`, raised `AttributeError`.

**Cause.** The method was a watched copy's guard, which was bound again to a plain generator.

**Fix.** Such a method is pickled by its name, and a guard lets a plain generator pass.

**Test.** `tests/bugs/client/kept_method_of_a_generator_is_broken.py`.

**Cost.** None that we know of.
