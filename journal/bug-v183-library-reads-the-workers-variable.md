# V183: a library reads the worker's variable for the analyst (open)

**Found by** an independent tester.

**How it shows.** The worker has `LAB_SCALE=10` and the script does not. A pydantic-settings class with `env_prefix="LAB_"` gives 10 in a task, and its default of 1 serially. OmegaConf's `${oc.env:SCENARIO,historical}` and Click's `auto_envvar_prefix` also give the worker's value. The manual admits this for libraries, but these variables are the analyst's parameters.

**In 2cd11efb** the first was wrong in the same way. The others were not tried.

**Cause.** `inherited._is_asked_by_own_code` judges by the frame that reads, which is the library's. A library that own code passes `os.environ` to, as in `ConfigParser(os.environ)`, now counts as own code. One that fetches it for itself cannot be told from one that wants the worker's credentials.

**Test.** `test_a_variable_that_a_library_names_from_a_prefix_is_the_scripts` in `tests/bugs/test_ordinary_modules.py` is expected to fail.
