# H72: `tidegraph up` did not replace its only worker

**Found by:** An independent tester.

**How it showed.** With `--workers 1`, a killed worker was not replaced and the command did not exit, so every graph waited.

**Cause.** A single worker runs in the launcher's own process, which suits `tidegraph worker`, where a supervisor sees it end. Nothing watches the launcher of `up`.

**Fix.** That launcher forks and replaces even a single worker. It runs no tasks. If it is itself killed its workers go with it, as with `tidegraph worker --count`, and the scheduler goes on for any others.

**Test.** `tests/bugs/operating/up_does_not_replace_its_only_worker.py`.

**Cost.** One more small process.
