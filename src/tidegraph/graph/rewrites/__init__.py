"""Dask's all-to-all operations, built as exchanges in place of a task for every piece.

Each of ``rechunk``, ``reorder``, ``shuffle`` and ``bags`` builds one operation's tasks, and has the
functions that cut its inputs and join its outputs (a shuffle's are in ``frames``). They give what
Dask's own tasks would give. ``integrations/in_client/exchanges.py`` puts them in Dask's way.
"""
