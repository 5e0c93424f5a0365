# V116: tasks miss another module's registration

**Found by** an independent tester.

**How it showed.** The script imported `units`, which has a `functools.singledispatch` function, and `celsius`, which registers a case with it. In a task the function took its default, and gave 20 for 293, with no error. So it did when the script registered the case. A function that goes through `Base.__subclasses__()` likewise found none. A register that is a dictionary or a list gives the serial answer. It breaks B1. af1c33f2 has it too.

**Cause.** Executors import only the modules that a task or a described value names. Neither a `singledispatch` function's register nor a class's subclasses are described in `module_values`, so `celsius` is never imported. The control, in which `units` imports it, is right.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/analyst/tasks_miss_another_modules_registration.py`.
