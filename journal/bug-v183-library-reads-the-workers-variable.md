# V183: a library reads the worker's variable for the analyst

**Found by** an independent tester.

**How it shows.** The worker has `LAB_SCALE=10` and the script does not. A pydantic-settings class with `env_prefix="LAB_"` gives 10 in a task, and its default of 1 serially. OmegaConf's `${oc.env:SCENARIO,historical}` and Click's `auto_envvar_prefix` also give the worker's value. The manual admits this for libraries, but these variables are the analyst's parameters.

**In 2cd11efb** the first was wrong in the same way. The others were not tried.

**Cause.** `inherited._is_asked_by_own_code` judges by the frame that reads, which is the library's. A library that own code passes `os.environ` to, as in `ConfigParser(os.environ)`, now counts as own code. One that fetches it for itself cannot be told from one that wants the worker's credentials.

**Fix.** The burden is turned round (`graph/recipes/readers.py`). A library now sees what own code sees, unless the variable is known to be that library's own setting, or a credential. So a variable that only the worker has gives the serial answer, and one that stayed in the client raises with the remedy. No further value leaves the client, except those that an own class for pydantic-settings declares, or that own code gives to `oc.env`.

| Option | Verdict |
|---|---|
| Send what begins with a prefix that own code has | `not k.startswith("AWS_")` would send the keys |
| Trust the usual libraries whole | Click is one of them, and so is any that calls `expandvars` on the analyst's path |
| Trust any library for the names that it spells out | A lab's own installed package spells out `SCENARIO` |
| Trust no library | joblib formats every variable for its pool, and workers' keys would be lost |
| Trust the usual libraries for their listings and the names that they spell out, and any library for a documented list of credentials | Chosen |

We imported 48 libraries and ran twelve ordinary jobs with them, noting each variable that would now count as the script's. Beside the machine's own there were 13, such as `YARL_NO_EXTENSIONS`. Those of Zarr, numba and gRPC joined the list.

Two things surprised us:

- pydantic-settings compares *every* value with `None`, and with `""` if asked to, before it looks at a prefix. So a stand-in now answers where the check proves that the values differ, and an empty value has a check of its own. Any other use fails the run, even if it is caught.
- A warmed executor imports libraries before its script has come, so one that read a variable on import had the worker's again, on a script's second run only. Such reads are now noted, and the executor makes way if the script has one of them otherwise.

**What stays the worker's** is in the manual: credentials, the usual libraries' own settings, and whatever compiled code or a program reads. Python does not see the last.

**Test.** `tests/cli/test_cli_libraries_variables.py`, and `test_a_variable_that_a_library_names_from_a_prefix_is_the_scripts`.

**Cost.** None where the two environments agree, or for a variable that they agree on. Otherwise a look at the stack, and once a read of that library's constants.
