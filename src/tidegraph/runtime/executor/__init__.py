"""The child processes in which user code runs, each for one client only.

``messages`` and ``journal`` are what an executor shares with its worker. ``fork_server`` starts
executors. ``current`` is what tasks may import.

* ``runner`` runs tasks, with the analyst's ``own_modules``.
* ``watching`` and the ``recorder`` see what they do to ``files``, and ``paths`` what they miss.
"""
