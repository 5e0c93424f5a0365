# V182: a change to a library's class through an instance is lost (open)

**Found by** an independent tester.

**How it shows.** A module makes a `USFederalHolidayCalendar` and calls `.rules.pop(0)` on it, to drop a holiday. The list is the class's. A task counts 11 holidays where the script counts 9.

**In 2cd11efb** it was right, since executors imported the module again.

**Cause.** By reading, `set_ups._of_a_result` takes all that a class makes for the module's own, including attributes that the instance only inherits.

**Test.** `test_a_change_to_a_librarys_class_through_an_instance_is_right_or_raises` in `tests/bugs/test_ordinary_modules.py` is expected to fail.
