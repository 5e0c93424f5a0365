# V71: `recreate_error_locally` overwrote the script's classes

**Found by:** An independent tester.

**How it showed.** After debugging a task, a corrected class attribute was set back, and methods no longer saw changed globals. Later graphs gave the old answers.

**Cause.** A recipe's copy of a class redefines the one that its process has. That is right in an executor, but the client decodes recipes too when it debugs.

**Fix.** Only executors let a recipe redefine a class (`values/classes.py`). Giving the debugged task private copies was weighed, but its exception would then not be of the script's class.

**Test.** `tests/bugs/client/recreate_error_locally_freezes_the_scripts_class.py`, and `test_debugging_leaves_the_scripts_classes_alone` for jobs and futures.

**Cost.** A task whose class has been corrected since may not fail again when it is debugged.
