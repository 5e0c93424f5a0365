"""Whatever patches another library, or imports its private names.

* ``dask`` reads and edits Dask's graphs, and ``writers`` rewrites the tasks that write.
* ``in_client`` has hooks for the analyst's process, ``in_executor`` for tasks, and ``fsspec`` for
  both. So have ``errands`` and ``replaced_files``.
* ``safeguards`` says what each hook is for, and refuses an operation whose hooks do not act.

Two import contracts in ``pyproject.toml`` keep this so, and name the exceptions.
"""
