# N53: a script's cached functions and generic named tuples cannot be sent

**Found by:** An independent tester, as leads.

**How it showed.** A task failed if it used a script's `lru_cache` or `singledispatch` function, generic `NamedTuple`, `NewType` or `ParamSpec`, or a class with a `cached_property`. Also, `gather(wait(futures).done)` raised `TypeError` if the values were arrays.

**Cause.** Some of those pickle by a name that no worker has, and the others hold a lock or a weak reference. `gather` put the values of a set of futures in a set.

**Fix.** They are sent by value (`values/definitions.py`). A cached function brings what it has cached, since calling it again might give something else. `gather` gives a list where a set cannot hold the values.

**Test.** `tests/client/test_script_definitions.py`.

**Cost.** A function's cache is sent with it, so must be picklable, or cleared first.
