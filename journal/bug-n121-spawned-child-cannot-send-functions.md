# N121: a spawned child cannot send the script's functions

**Found by:** An independent tester.

**How it showed.** A child that `multiprocessing` started by `spawn` or `forkserver` opened a client. Every task that used a function of the script raised `No module named '__mp_main__'`.

**Cause.** There the script's functions belong to `__mp_main__`, which is taken for an importable module, so they are pickled by name.

**Fix.** Both names are the script's, for cloudpickle and for our own handling of its classes and globals (`authors.SCRIPT`). There the module has only a copy of the globals, so they are taken from one of its functions. Pickling by value alone would have left kept functions with old globals, silently.

**Test.** `tests/bugs/client/spawned_child_cannot_send_the_scripts_functions.py` and `test_a_spawned_childs_definitions_are_the_scripts`.

**Cost.** None.
