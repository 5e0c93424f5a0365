# V52: containers that count on being filled again are broken

**Found by:** An independent tester.

**How it showed.** A `dict` keyed by `id` missed every key, a list's items lost the parent that `append` gives them, and a map of weak references was refused. One `defaultdict` with a lock made later ones of its class lose their attributes. V45's fix caused all of it.

**Cause.** That fix copied the raw storage whenever the analyst had written a reader or a writer. Its verdict on whether attributes can be pickled was kept for the whole process, by their types.

**Fix.** A container keeps its default pickle if it has both its own writer and its own `items` or `__iter__`, or its own writer and an item whose class the analyst has given a way to pickle. Each object's attributes are tried, by a pickler that lasts for one value and remembers what has passed. An exception's slots are tried too (`values/subclasses.py`).

**Test.** `tests/bugs/client/container_counts_on_being_refilled.py` and `test_an_error_may_have_a_lock_in_a_slot`.

**Cost.** Such a container's writer converts its items again, as before V45. That is under K9. The attributes of such a `defaultdict` are pickled twice.
