# V44: a returned object empties its class in the script's registry

**Found by:** An independent tester.

**How it showed.** A base class noted its subclasses by name in `__init_subclass__`. Once a result had held an object of one, the script's own registry had a class without its methods, so the script and later graphs gave wrong numbers. In tasks a list of names had some twice, and `__subclasses__()` was empty.

**Cause.** Cloudpickle makes a bare class for every copy that arrives, which runs the hooks of its bases and metaclass, and only then looks whether it has that class already. A base does not bring its subclasses.

**Fix.** A class that is known is not made again (`values/classes.py`). While a first copy is made, a hook of the script does not run if it names only plain data and the script's classes, since what it did to those has travelled too. A script's function that names `__subclasses__` is sent with the script's subclasses, which are put in their order (`values/lineage.py`).

**Still open,** under [K8](bug-k8-shared-generators.md). Any other hook, and a metaclass, runs once more in each process, on a bare class. It may have registered the class with a library, which does not travel, so leaving it out would break code that works. A module's function that asks for a script's subclasses sees only those that have arrived.

**Test.** `tests/bugs/client/returned_object_empties_a_registry.py` and `test_a_task_can_use_a_scripts_definition`. `test_a_hook_that_calls_a_library_counts_each_subclass_once` is expected to fail.

**Cost.** A function that names `__subclasses__` brings all the script's subclasses, whichever it asks for.
