# N117: a task cannot save a module's set as YAML

**Found by:** An independent tester.

**How it showed.** A module's settings hold a set, and another global is taken from them. In a task, the set is of a subclass that YAML refuses.

**Cause.** `Matcher._set` gives a subclass that keeps the script's order to every set in a global that another global rests on.

**Fix.** A set keeps the script's order only if a container or an object was made from its global, and not just a text. **Still open** for such a set, since no plain one can be given that order.

**Test.** `tests/bugs/analyst/a_modules_set_cannot_be_saved_as_yaml.py`.

**Cost.** None.
