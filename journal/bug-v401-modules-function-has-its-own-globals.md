# V401: a module's function has its own copy of the module's globals

**Found by** an independent tester.

**How it showed.** Within one task, a function under `@dask.delayed` missed a table that a helper had loaded, and was refused for the module's lock. A module's closure in persisted data kept the old `GAIN`.

**Cause.** Cloudpickle sends by value any function that its name does not find, with copies of the globals that it names. Its helpers went by name, to the image.

**Fix.** A call refers to a function that the image holds, and to what a script's function has from a module. Any other function of a module gets that module's globals where it arrives. See [the design](one-copy-of-a-module.md).

**Cost.** A returned closure now needs its module wherever it is opened, as a named function does. A pickle with a script's function that names a module's table is made twice. Executors load that module for it, and again for each graph if tasks change the table.

**Test.** Both scripts of V401, and the first tests of `tests/client/test_one_copy.py`.
