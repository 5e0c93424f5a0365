# N105: a module's value that differs harmlessly is refused (partly open)

**Found by:** An independent tester.

**How it showed.** Tasks raised over a large inverse that BLAS had rounded otherwise with more threads, a long list that they only add to, a log that the script had opened, and a script's function in a module's list.

**Cause.** By [the design](modules-as-the-script-has-them.md), what differs and cannot be sent raises when it is used.

**Fix.** The client notes each global as the import left it. What has changed since, or rests on a set's order or on BLAS, goes in a blob of the graph if no description holds it (`client/module_parts.py`). So do the script's functions, classes and their objects. A log is opened again to be added to. A refusal is lifted when a module that is imported later turns out to fill that value on demand.

| Option | Why not |
|---|---|
| Send every large value | Each graph would carry masks that executors already have |
| Compare arrays within a tolerance | A file that changed slightly would pass silently |
| Send private caches too | Any script that had called a cached function would pay with every graph |

**Still open** above 32 MiB for one module, since every graph carries its own copy, and for a large value that the script changed before it imported Tidegraph.

**Test.** `test_what_no_import_would_give_is_sent` and the tests of the long list, the log and the value on demand in `tests/client/test_module_values.py`. A huge value is expected to fail.

**Cost.** Each graph with the analyst's code uploads those values, as it does a function's globals. A log that the script keeps in a module is flushed at each submission, and is switched to appending.

A large model has no digest, so each submission pickles it again: an independent tester's 500 calls took 35 s with an 18 MB forest in a module. And since [V85](bug-v85-values-that-still-differ.md)'s fix, an unpicklable object that the script has made anew, such as a boto3 client, is refused unless it is known to lead to the same file or database.
