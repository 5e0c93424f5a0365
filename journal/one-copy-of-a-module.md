# One copy of a module

## The problem

[The image](modules-as-an-image.md) gave tasks a copy of each module. But calls and results were pickled as before, and cloudpickle sends by value whatever a name does not find. So a task could have two of a function's globals, or of a class, and nothing said so (V401, V402, V404). The options below were weighed by reading, and only the chosen ones were built.

## Calls

A call runs with the image that was taken for it, so it can name an object by its part and its index in that part's memo. One image is held for the whole submission, and is taken only once the pickler meets the analyst's code.

| What is referred to | Why |
|---|---|
| A function or a class that would go by value, and an object that has taken a function's name | It is the module's. A new graph loads the modules again if tasks have changed the globals that it names, of which it used to get fresh copies |
| A table, array, lock or object that a function has as a global, a default or in its closure | Helpers change the module's. The C pickler never asks about a `dict`, so the pickle is begun again with a `persistent_id`. A new graph loads the modules again if tasks have changed such an object, since the script's reset of an accumulator leaves no trace |
| An argument that is a marker, or a key of a module's table | A copy would surely be missed there. The executor digests it before and after the task, and loads the modules again if it has changed |
| No other argument (V554) | A task may change its inputs, and no other task or rerun may see that. Undoing a change would part the object from what its module has noted about it. Loading the modules again after each task that fits a model would lose all that tasks have cached |
| Not a generator or what holds one, nor anything of a part that holds a future or persisted chunks | Those are watched or carried as they are pickled |
| Not anything of a refused module | Its table used to reach tasks, and still does |

A reference also has a label, by which `recreate_error_locally` finds the script's own object, even after the modules have changed.

## Values

A value outlives its image, so an index is of no use there.

| Option | Verdict |
|---|---|
| A path from a global, such as `T["k"]` | A sweep that binds the name again would give kept objects another class |
| A class by value, under cloudpickle's id, which the plan lists | Chosen. Whoever has the class finds it, and anybody else makes a copy |
| A function by value, over its module's globals | Chosen. But a task may fit a global model and return a lambda that reads it, which was right with copies |
| The same, with the globals that tasks have changed | Chosen. The executor looks at up to 1,000 objects of each global. That alone missed frames and large arrays, so it also digests the globals that inner functions name, but for mapped files |

A graph of 0.4.0 has no such list in its plan. Its results are pickled as they were, and keep their fingerprints.

## A new image for an equal object

An equal object may stand for another file, or lack what tasks have cached. Counting every part that is pickled again would reload the modules for nothing, as when `pickle` notes `__slotnames__` in a class. So the plan counts only the times that an object has left them.
