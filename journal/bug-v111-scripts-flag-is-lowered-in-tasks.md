# V111: the script's flag is lowered in tasks

**Found by:** An independent tester.

**How it showed.** After the script's `load("ssp585.json")`, tasks found `_loaded` false, and loaded the default file over it.

**Cause.** A flag was each process's own if its code assigned any attribute, or called anything unknown.

**Fix.** Code that only calculates, and keeps the outcome in its own object, counts as loading (`module_memos._only_loads`). Its flag is then the script's, as the values are.

**Test.** `tests/bugs/analyst/scripts_flag_is_lowered_in_tasks.py`.

**Cost.** A method that sets a library up only through calls whose results it keeps is taken for loading too.
