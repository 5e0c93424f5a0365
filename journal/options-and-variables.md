# Libraries' options, warning filters and inherited variables

## The problem

Three ordinary scripts gave another answer on a cluster, with no error. `xclim.set_options` at a script's top gave NaN for 305.3. `SCENARIO=ssp585 python nightly.py` ran its tasks with the default scenario.
And an `error` filter did not raise a task's `DeprecationWarning` (N137). Each had been a documented limit, and each came from a list: of libraries, of variables that the script had set, of filters that say `error`.

## Options

| Option | Verdict |
|---|---|
| Add xclim and scikit-learn to the table | The next library is wrong again |
| Copy every library's module-level dictionaries | They hold caches, handles and flags that describe the client's process |
| Find the conventions in whatever is loaded | Chosen. The entries for Zarr and xarray's options went |

The client and the executor each look for the convention in their own copy of the library, so only values travel, and what 0.3.0 stored for Zarr and xarray is read by the same code.

What the real libraries taught:

- A name is not a convention. A `set_config(key, value)` may write the user's files. So a setter must bind with no arguments, and only then is its getter called.
- xclim keeps options in context variables, and scikit-learn in a `threading.local`. The table's way with those was to import the library at once, which for xclim costs seconds in every executor of a script that merely has it loaded.
  They now wait for the import like the rest. If a task's own thread does that import, `Py_AddPendingCall` has the main thread apply them too.
- xclim changes `missing_options` in place, so what is to be restored is copied first. rioxarray binds `OPTIONS` anew, so it is looked up each time.
- Matplotlib's changes are taken against `rcParamsDefault`. The first draft used `rcParamsOrig`, which hides the user's `matplotlibrc`.
- One pickle of all settings would import `cycler` for every graph, so each library's is pickled apart.

## Warning filters

They now replace the executor's. Two things that a serial run's tasks never do had to be exempt: importing a library that the script imported before it set its filter (N152), and packing values.
Such an import also *adds* filters, in front of the script's: SciPy's `always` for its own category undid `simplefilter("error")`. The list in force ignores those, since the script's has them in their right places.
The client used to judge a forwarded warning again, without knowing its module. It still shows it, but no longer raises what the filters let pass in the task.

## Variables

| Option | Verdict |
|---|---|
| Send all | Every key in a user's shell is stored with every graph |
| Ask the client when a task wants one | A detached job has no client |
| Send those that own code names, and raise for the rest | Chosen |

Names come from the constants of own code. That is reading code to choose what is sent, but a miss ends in an error, since the executor is told which names were withheld.

The first design raised only if the worker lacked the variable. A worker that was started with `SCENARIO=historical` then gave a wrong answer for a computed name. Raising whenever one is withheld would refuse every `LocalCluster`, whose workers have the same values.
So each withheld name goes with 16 bits of a hash. The hash has no salt, so all graphs together never show more than those bits. One mismatch in 65,536 goes unseen.

`{**os.environ}` reads every variable, and must not raise. We first let listings pass, unless the code had a constant such as `"LAB_"`. That was a guess, and an independent tester got an empty list with `startswith("MODEL")`, and a needless error with `not k.startswith("AWS_")`.
Own code's listing now has the withheld names, each with a stand-in that raises when it is used. `subprocess` is given the worker's values in their place.

The same tester found that `from os import environ` put every variable into the graph, since a function's globals are pickled. `os.environ` now goes by its name.

**What is left.** A program or compiled code that reads an unnamed variable gets the worker's. Libraries were [V183](bug-v183-library-reads-the-workers-variable.md).
A variable that only the worker has was [V142](bug-v142-workers-variable-replaces-a-default.md).
