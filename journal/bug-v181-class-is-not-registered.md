# V181: a class that its base registers is not registered in tasks (open)

**Found by** an independent tester.

**How it shows.** A module defines `class Site(yaml.YAMLObject)` with a `yaml_tag`. A task dumps `!!python/object:h.Site` where the script dumps `!Site`, and cannot load that tag.

**In 2cd11efb** it was right, since executors imported the module again.

**Cause.** Not traced. The copy of the class seems to be made without its namespace, so the metaclass finds no tag, and the class statement is not refused. A subclass of pandas' `AbstractHolidayCalendar`, which is registered by its name, is right.

**Test.** `test_a_class_that_its_base_registers_is_right_or_raises` in `tests/bugs/test_ordinary_modules.py` is expected to fail.
