# V48: a dataclass's field seems to have a default in a task

**Found by:** An independent tester.

**How it showed.** For a script's dataclass, `field.default is dataclasses.MISSING` was false in tasks.

**Cause.** `MISSING` is an object of a class of its own, so it was copied with the fields.

**Fix.** It goes by its name, as does `KW_ONLY` (`values/definitions.py`).

**Test.** `test_a_task_can_use_a_scripts_definition`.

**Cost.** None that we know of.
