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

**Objects that are made anew.** Since [V85](bug-v85-values-that-still-differ.md)'s fix, an unpicklable object that the script had made again was refused, unless it led to the same file or database. It is now also compared with the import's if it is a boto3 client or resource, a Jinja template or environment, a pint registry, a Rich console or a C library (`recipes/likenesses.py`). Other kinds are **still refused**. Comparing all their attributes would not do, since using an object fills its caches, and comparing some would pass another account's client silently. `test_an_object_that_is_made_anew_is_refused_only_if_it_differs` shows both sides.

**What only the script has set up.** A `LoggerAdapter` is now sent. A progress bar stays `None` where the import left that, as in af1c33f2. A pool is still refused, since a module may skip work without one. A deep copy of a refused value is refused only when it is used. `test_what_only_the_script_has_set_up_is_not_refused_needlessly` shows these.

**Slow submissions.** Each one encoded a large model again, to see whether it had changed. These are for 500 calls with an 18 MB forest that the script had put in a module, on three cores of a shared machine, one or two runs each:

| Change, each with those above it | Seconds |
|---|---|
| af1c33f2, whose tasks did not get the model | 0.4 |
| Before, by an independent tester | 35 |
| Hash its arrays where they are, and skip a first megabyte's pickle | 19 |
| Hash in pieces of 64 kB, so that xxhash keeps the interpreter's lock | 9 |
| Let a loop's calls gather, since each graph uploads the model | 5 |

The hashing itself takes 1 ms. We first took it for the cause, but that was 300 waits for the uploading thread. What is left is the walk through the model's objects, without which a change in place would be missed. `test_a_large_model_is_encoded_again_only_once_it_changes` shows it.

**Since.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.
