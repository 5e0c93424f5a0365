# V550: tasks lack changes to a test module's globals

**Found by** a developer, while fixing V408.

**How it showed.** After `monkeypatch` had changed a global of a test module, a task that called its function had the old value.

**Cause.** A module that pytest has rewritten holds that session's state, so it is no part of an image, and workers import it.

**Fix.** Its source shows what the import gave each global that is a literal or an undecorated function. A function that needs one which has changed goes by value, as a script's does (`values/rewritten_modules.py`).

**Cost.** A look at the globals that such a function names, each time that it is sent.

**Still open** for a global that the import works out, and for methods. Nothing records the module as its import left it, since Tidegraph may be imported in its midst. To send every such function by value would part it from the module's classes, and from what its tasks keep there.

**Test.** `test_a_change_to_a_test_module_reaches_tasks`, and the next as an expected failure.
