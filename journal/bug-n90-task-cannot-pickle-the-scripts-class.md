# N90: a task cannot pickle the script's class

**Found by:** An independent tester.

**How it showed.** `pickle.dump` of a script's dataclass raised that it was not found on `__main__`.

**Cause.** Classes that were sent are not attributes of the executor's `__main__`.

**Fix.** An executor's `__main__` finds a class or function by its name among the running task's frames, or else the graph's classes (`values/unsent.py`). Setting them as attributes would not do, since graphs and even tasks have different copies, and `pickle` demands the very object. All threads are searched, because a pool of processes pickles in one of its own.

**Test.** `tests/bugs/analyst/task_cannot_pickle_the_scripts_class.py`, and `pickle` in `tests/client/test_module_values.py`.

**Cost.** None that we know of.
