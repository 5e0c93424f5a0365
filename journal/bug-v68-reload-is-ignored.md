# V68: tasks keep a module's old settings after a reload

**Found by:** An independent tester.

**How it showed.** A helper read a settings file on import. After an edit of that file and a reload, a sum was 120 and not 240.

**Cause.** Executors heard of a reload only if the module had a filled cache.

**Fix.** The client counts each module's imports, and an executor runs that one module again when the count rises. Its values are then matched: see [the design](modules-as-the-script-has-them.md).

**Test.** `tests/bugs/analyst/reload_after_config_edit_is_ignored.py` and `tests/client/test_module_values.py`.

**Cost.** A slow import is repeated in each executor after each reload.
