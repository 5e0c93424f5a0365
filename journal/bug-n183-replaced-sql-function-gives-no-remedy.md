# N183: a replaced SQL function gives no remedy

**How it shows.** A module calls `DB.create_function("lower", 1, str.lower)`. A task that uses it raises `OperationalError: user-defined function raised exception`. An independent tester found it.

**In 2cd11efb** it was right, since executors imported the module again.

**Cause.** The function cannot be read from the connection, so a stand-in refuses. SQLite puts its own error in place of the one that names the remedy. Before the stand-in, the task silently had the built-in function.

**Fix.** A run that has been refused anything and then raises another error fails with the refusal, whose cause is that error. A function with a new name has a stand-in too, since SQLite said only "no such function".

**Test.** `test_a_set_up_of_a_database_is_right_or_raises` in `tests/bugs/test_module_copies.py`.
