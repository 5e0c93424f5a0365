# V69: a module that parses the command line gets its defaults

**Found by:** An independent tester.

**How it showed.** `analysis.py --threshold 7` counted 7 numbers and not 2.

**Cause.** An executor's `sys.argv` was `["-c"]`.

**Fix.** Imports and tasks have the script's `sys.argv`, and the module's values are matched: see [the design](modules-as-the-script-has-them.md).

**Test.** `tests/bugs/analyst/options_module_gets_its_defaults.py` and `tests/client/test_module_values.py`.

**Cost.** The command line is stored with each graph.
