# I7: issued files were open under Landlock, and `status` did not say so

**Found by:** An independent tester.

**How it showed.** A task read `bob.json` in the worker's working folder, and no gap named it.

**Cause.** Only executors read the list of issued files, and they passed over those that they could not protect.

**Fix.** The worker reads it too, and reports its gaps again whenever they change. Landlock cannot hide a file in a folder that tasks must be able to add to, so the file stays open, as the documents say.

**Test.** In `tests/cli/test_cli_protected_paths.py`: `test_without_namespaces_status_names_an_issued_file_that_is_open`.

**Cost.** None.
