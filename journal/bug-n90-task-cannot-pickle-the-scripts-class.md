# N90: a task cannot pickle the script's class (open)

**Found by:** An independent tester.

**How it showed.** `pickle.dump` of a script's dataclass raised that it was not found on `__main__`.

**Cause.** Classes that were sent are not attributes of the executor's `__main__`.

**Fix.** Open, and not tried for lack of time.

**Test.** `tests/bugs/analyst/task_cannot_pickle_the_scripts_class.py`, expected to fail.

**Cost.** None.
