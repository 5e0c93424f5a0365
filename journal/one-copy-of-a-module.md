# One copy of a module

## The problem

[The image](modules-as-an-image.md) gave tasks a copy of each module. But calls and results were pickled as before, and cloudpickle sends by value whatever a name does not find. So a task could have two of a function's globals, or of a class, and nothing said so (V401, V402, V404). The options below were weighed by reading, and only the chosen ones were built.

## Calls

A call runs with the image that was taken for it, so it can name an object by its part and its index in that part's memo. One image is held for the whole submission, and is taken only once the pickler meets the analyst's code.

| What is referred to | Why |
|---|---|
| A function or a class that would go by value, and an object that has taken a function's name | It is the module's |
| A table, array, lock or object that a function has as a global, a default or in its closure | Helpers change the module's. The C pickler never asks about a `dict`, so the pickle is begun again with a `persistent_id` |
| Not a task's argument | A task may change its inputs, and no other task or rerun may see that |
| Not a generator, or anything of a part that holds a future or persisted chunks | Those are watched or carried as they are pickled |
| Not anything of a refused module | Its table used to reach tasks, and still does |

## Values

A value outlives its image, so an index is of no use there.

| Option | Verdict |
|---|---|
| A path from a global, such as `T["k"]` | A sweep that binds the name again would give kept objects another class |
| A class by value, under cloudpickle's id, which the plan lists | Chosen. Whoever has the class finds it, and anybody else makes a copy |
| A function by value, over its module's globals | Chosen. But a task may fit a global model and return a lambda that reads it, which was right with copies |
| The same, with the globals that tasks have changed | Chosen. The executor looks at up to 1,000 objects of each global, and at arrays of up to 1 MB. A digest would read a whole memmap at each load |

A graph of 0.4.0 has no such list in its plan. Its results are pickled as they were, and keep their fingerprints.

## A new image for an equal object

An equal object may stand for another file, or lack what tasks have cached. Counting every part that is pickled again would reload the modules for nothing, as when `pickle` notes `__slotnames__` in a class. So the plan counts only the times that an object has left them.
