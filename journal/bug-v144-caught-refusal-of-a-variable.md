# V144: a task catches the refusal of a variable, and takes its default

**Found by** an independent tester, a model.

**How it showed.** A task read `os.environ[f"{model}_THRESHOLD"]` inside `try` and `except Exception`, and returned 0.0 where the serial run gives 3.0. So does 2cd11efb.

**Cause.** A variable that was not sent raises `GraphError` in the task's own code. Nothing records that, so a run that catches it succeeds.

**Test.** `tests/bugs/test_hidden_causes.py`.

**Fix.** The executor notes each such refusal, and fails the run though the task has caught it. So it does for a module's value that cannot be sent.
