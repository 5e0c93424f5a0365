# V108: a dataclass has the executor's defaults

**Found by** an independent tester.

**How it showed.** A module's dataclass had a field that defaulted to the run's folder, named after the time. Tasks that called `Config()` saved their results in other folders. Under `SCENARIO=ssp585`, one task saw `Config.scenario == "ssp585"` and `Config().scenario == "historical"`. No error was raised. `NamedTuple`, attrs and pydantic classes do the same.

**Promise.** Promise 1, and the manual's rule that tasks see your own modules with the values that your script has at submission.

**Cause.** `module_values.attributes_of` leaves out a class's names with double underscores, so `__init__.__defaults__`, `__new__.__defaults__` and pydantic's validator are never matched.

**In af1c33f2.** It is wrong there too.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/analyst/dataclass_has_the_executors_defaults.py`, and with `--scenario`.
