# V116: tasks miss another module's registration

**Found by:** An independent tester.

**How it showed.** A `singledispatch` function took its default in a task, though the script or another module had registered a case. `__subclasses__()` missed another module's class.

**Cause.** Executors import only what a task or a value names, and neither register was described.

**Fix.** A generic function's cases are matched like any dictionary. Each graph names the subclasses that the analyst's modules give each other's classes, and a task imports those modules when it asks (`values/heirs.py`). Importing all of the script's modules would also run those that workers cannot.

**Test.** `tests/bugs/analyst/tasks_miss_another_modules_registration.py`, and `test_a_generic_function_has_the_cases_that_the_script_has`.

**Cost.** Each submission asks every class of the analyst's modules for its subclasses.
