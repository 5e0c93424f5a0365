# T142: a script's variables miss libraries that executors imported beforehand

**Found by:** An independent tester.

**How it showed.** A script set `FSSPEC_S3_ENDPOINT_URL` to a trial store before its imports. As the first script on a cluster, its task used that store. After a colleague's script, or on its own second run (`--again`), the task read the store that the worker's variable names and overwrote a table there, with no error.

**Cause.** The fork server (`runtime/worker/forking.py`, once it has seen two clients) and warmed executors (`runtime/worker/warming.py`, `Script.may_follow`) import libraries under the worker's variables. `graph/recipes/surroundings.py` applies the script's only later, so whatever a library reads on import is missed. Warming covers any installed library, so by reading, the same goes for `JAX_ENABLE_X64`, `NUMBAGG_FASTMATH`, `SKLEARN_*` and `CARTOPY_DATA_DIR`.

**Fix.** A graph lists its script's variables for the worker. Executors are warmed under those of the script that has ended, and serve only a script of that user with the same. If a variable is one that the fork server's libraries read on import (`libraries.READ_ON_IMPORT`), the graph gets a new Python, as a task with several cores does. Only a flag passes through the fork server, whose memory every user's executors inherit.

A new Python for any variable at all was rejected: Jupyter and scikit-learn set some, so nearly everybody would lose the preloading. We checked the list against what those libraries ask `os.environ` for. It leaves out switches for debugging, and folders of the account such as `HOME`.

**Test.** `tests/bugs/isolation/variable_misses_a_library_that_is_warm.py`, also with `--again`.

**Cost.** Such a script's executors import every library and compile every kernel themselves.
