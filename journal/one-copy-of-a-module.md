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
| No other argument, but [a record goes with its place](bug-v554-a-modules-object-is-a-copy.md) | A task may change its inputs, and no other task or rerun may see that. Undoing a change would part the object from what its module has noted about it. Loading the modules again after each task that fits a model would lose all that tasks have cached |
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

## Many small containers

Each submission lists what the modules' containers hold, and compares that with the last list. Since V405 it had also listed every dictionary's values by a view, which made a call twice as slow as on 0.4.0.
Now only the dictionaries that hide their values from the collector are listed so, and the two lists are compared as bytes. A changed part is pickled with the collector paused.

Processor time in ms to find that nothing has changed, the least of seven, on a busy machine:

| A module with | 0.4.0 | Now |
|---|---|---|
| 65,000 dictionaries, each with a list | 69-115 | 47-69 |
| The same, with empty lists | 65-73 | 40-74 |
| 130,000 lists | 57-85 | 32 |
| 65,000 objects | 53-75 | 71-72 |

The ranges are of two or three runs. Before this change the first, second and last took 110 to 130, in one run. A change to one container took 1.8 s, against 1.9 s on 0.4.0.
