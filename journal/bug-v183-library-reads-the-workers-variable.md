# V183: a library reads the worker's variable for the analyst (open)

**Found by** an independent tester.

**How it shows.** The worker has `LAB_SCALE=10` and the script does not. A pydantic-settings class with `env_prefix="LAB_"` gives 10 in a task, and its default of 1 serially. `ConfigParser(os.environ)` and OmegaConf's `${oc.env:SCENARIO,historical}` also give the worker's value. The manual admits this for libraries, but these variables are the analyst's parameters.

**In 2cd11efb** the first two were wrong in the same way. The third was not tried.

**Cause.** `inherited._is_asked_by_own_code` judges by the frame that reads, which is the library's.

**Test.** `test_variables_that_own_code_hands_to_a_library_are_the_scripts` in `tests/bugs/test_ordinary_modules.py` is expected to fail.
