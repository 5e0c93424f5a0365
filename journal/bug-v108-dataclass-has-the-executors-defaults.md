# V108: a dataclass has the executor's defaults

**Found by:** An independent tester.

**How it showed.** `Config()` in a task had another folder than in the script, since the default was named after the time.

**Cause.** Defaults live in `__init__`, `__new__` or pydantic's validator, and no name with double underscores was matched.

**Fix.** Each default is described and matched as an attribute of its class (`recipes/class_defaults.py`). Changeable ones are left out of a method's, since they may be caches. One from `getpid`, or from a random id that is not for results, stays each process's own.

**Test.** `tests/bugs/analyst/dataclass_has_the_executors_defaults.py`, and four more `HOLDERS` in `tests/client/test_module_values.py`.

**Cost.** A module's pydantic models are rebuilt in an executor whose default differs.
