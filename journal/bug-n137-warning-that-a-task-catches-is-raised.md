# N137: a warning that a task catches is raised

**Found by** an independent tester.

**How it showed.** The script called `warnings.simplefilter("error", RuntimeWarning)`, and its function caught that warning to give a fill value. `compute` raised a bare `RuntimeWarning`, which named no task. Serially it returns the fill value.

**Promise.** Promise 1: neither the serial answer nor an error that names the task.

**Cause.** The filters do not reach tasks. The warning is sent to the client, where `notices.show_printed` issues it under the script's filter.

**In af1c33f2.** It fails there too.

**Fix.** If some filter makes a warning an error, the filters are a setting (`recipes/warning_filters.py`). Categories go by name, so that an executor imports nothing for them. They come after the executor's own filters: a script's `error` must not fail a task for a library's deprecation on import, which it had passed before it set that.

**Still open** for a warning that Python ignores by default, such as a `DeprecationWarning`. `tests/bugs/test_ignored_warnings.py` is expected to fail.

**Test.** `tests/bugs/analyst/warning_that_a_task_catches_is_raised.py`.

**Closed** by applying the script's filters as they are: see `options-and-variables.md`.
