# V85: some of a module's values still differ silently (partly open)

**Found by:** An independent tester.

**How it showed.** After an edit of `h.py` with no reload, `h.K = 7` did not reach tasks. Nor did `h.CLIM = xr.load_dataset("b.nc")`, for a large file. A module that was imported before Tidegraph, and before a `chdir`, chose its functions by the later folder's file. So did one that went by a value which the script had assigned in another module. A list made from a set took the script's order, while a database built from it kept the executor's. A scratch file named from a module's `uuid4()` was shared by all executors, since nothing in its name told it from a run's identifier. Those two are new with the matching.

**Cause.** These are what [the design](modules-as-the-script-has-them.md) cannot compare.

**Fix.** All of it rests on a note of each global as the import left it (`recipes/imports.py`), and on tracing a global to its statements (`recipes/module_sources.py`).

- An edited module, and any that imports it, keeps what the new code gives it, but for the script's changes, entry by entry. Random ids and sets' orders stay the script's unless they rest on the edit. A cache that edited code filled is not sent.
- A large file-backed or unpicklable object that the script has replaced is sent, or else raises.
- A flag is the script's if all that it guards is loading values.
- An import sees what the script had assigned in other modules by then. Changes that imports made are left out of that: a task may import only the second of two modules, and would be told that the first had set a library up.
- A function that the script's import chose under an `if` is defined from that branch.

A large sparse matrix now has a digest, of its entries as SciPy will sort them, so that reading it is no change. The script's change to an array or a pandas table outlasts an edit of the same, as its change to a number does. Pydantic's models are [V95](bug-v95-edit-drops-a-change-to-a-model.md).

An SQLite database in memory counts its changes. Once the script has made one, its contents are sent and put into the executor's connection (`test_the_scripts_change_to_a_modules_database_is_seen`).

**Still open** for a change within an object that cannot be pickled or is large and of an unknown kind, to another library's object that an edit changes too, or to what is loaded while a library is set up, and for an import's effects through a shell script, its own C code or mode `r+`. Nothing shows those, and refusing every such object would refuse most modules that have a database or a pool. A queue's items could be sent, but a module's own thread would then handle each again in every executor.

**Test.** In `tests/client/test_module_values.py`, from `test_what_the_script_assigns_outlasts_an_edit_without_a_reload` on, with IPython's own `%autoreload`. A changed queue is expected to fail.

**Cost.** The script's modules are described after each of its own imports, and parsed at the next submission. A loaded xarray object or a sparse matrix is digested at each submission, like an array.

**Since.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.
