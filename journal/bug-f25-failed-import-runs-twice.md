# F25: a module whose import raises is run twice on a worker with doubts

**Found by:** [The closing check](closing-check.md).

**How it showed.** What the module did before it raised was done twice for one task.

**Cause.** The search for a task's paths imports the analyst's modules, and passed over any error. The task then imported the module again.

**Fix.** The search keeps the error until its batch ends, and the task's import raises that. Failing the task at once would refuse one that never imports the module.

**Test.** `test_an_import_that_raised_in_the_search_is_not_run_again`.

**Cost.** None that we know of.
