# V109: cached settings lose the script's options

**Found by:** An independent tester.

**How it showed.** The script set `get_settings().threshold`, and tasks used the default. So they did with a `@singleton` class.

**Cause.** An `lru_cache`'s entries were never described. The singleton's class could not be pickled, since its name means the decorator's function.

**Fix.** What a cached function keeps for a call without arguments is described, if it is small, plain and changeable. An executor still runs the function when a task first asks, and then matches the result (`executor/getters.py`). A class is now also found in whatever has taken its name.

**What was weighed.** Putting the script's value in the cache would skip any set-up that the getter does, as in V110. Calling the getter on import would run it where no task needs it.

**Test.** `tests/bugs/analyst/cached_settings_lose_the_scripts_options.py`, and `test_a_cached_getter_runs_in_the_task_and_has_the_scripts_changes`.

**Cost.** None that we know of. Changes to other entries are still missed, which is listed under V85.
