"""The child processes in which user code runs, one for each slot of a worker.

``messages`` and ``journal`` are what an executor shares with its worker, and are the only parts
that the worker imports. ``current`` is what tasks may import.
"""
