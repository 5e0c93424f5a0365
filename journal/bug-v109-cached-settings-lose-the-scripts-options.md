# V109: cached settings lose the script's options

**Found by** an independent tester.

**How it showed.** The script put its command line's threshold in the object that its module's `get_settings()` keeps under `lru_cache`. Tasks counted by the default threshold, with no error. So they did with a `@singleton` class decorator. A global, a metaclass, `__new__` or a `cached_property` gives the serial answer.

**Promise.** Promise 1, and the manual's rule that tasks see your own modules with the values that your script has at submission. The manual says that each process fills its own `lru_cache`, but not that a script's change to its entry is lost. It says nothing of the decorator.

**Cause.** An `lru_cache`'s entries are never described or compared. The decorator's dictionary is in a closure, and its key is a class whose name now means the decorator's function. It probably cannot be described whole, and so is left as a cache: that part was not traced.

**In af1c33f2.** It is wrong there too.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/analyst/cached_settings_lose_the_scripts_options.py`, and with `--singleton`.
