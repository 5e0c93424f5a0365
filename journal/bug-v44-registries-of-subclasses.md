# V44: a returned object empties its class in the script's registry

What this entry calls open now gives the serial answer, raises, or is a stated limit: see [copies that differ](copies-that-differ.md).

**Found by:** An independent tester.

**How it showed.** A base class noted its subclasses by name in `__init_subclass__`. Once a result had held an object of one, the script's own registry had a class without its methods, so the script and later graphs gave wrong numbers. In tasks a list of names had some twice, and `__subclasses__()` was empty.

**Cause.** Cloudpickle makes a bare class for every copy that arrives, which runs the hooks of its bases and metaclass, and only then looks whether it has that class already. A base does not bring its subclasses.

**Fix.** A class that is known is not made again (`values/classes.py`). While a first copy is made, a hook of the script does not run if it names only plain data and the script's classes, since what it did to those has travelled too. That is in `values/lineage.py`.

**Still open.** Any other hook, and a metaclass, runs once more in each process, on a bare class. It may have registered the class with a library, which does not travel, so leaving it out would break code that works.

And `__subclasses__()` has only those that have arrived. We tried sending all the script's subclasses with any function that names it, which gave the serial answer here. But an independent tester showed that they were then loaded while that function's own class was still bare, so that a dictionary keyed by its objects silently missed. And an unrelated class that could not be loaded failed the task. Both hit code that never made the call, so that was undone.

**Test.** `tests/bugs/client/returned_object_empties_a_registry.py`, whose `--subclasses` is expected to fail, and `test_a_task_can_use_a_scripts_definition`. `test_a_hook_that_calls_a_library_counts_each_subclass_once` is expected to fail.

**Cost.** None that we know of.
