# V70: a module is imported in a later folder

**Found by:** An independent tester.

**How it showed.** After `os.chdir`, tasks used another folder's settings: 600 and not 120.

**Cause.** Executors imported in the folder of the submission, and nothing compared the result with the script's.

**Fix.** The import runs in the folder that the script's had, and its values are matched: see [the design](modules-as-the-script-has-them.md).

**Test.** `tests/bugs/analyst/module_is_imported_in_a_later_folder.py` and `tests/client/test_module_values.py`.

**Cost.** Each submission checks the analyst's modules for changes.
