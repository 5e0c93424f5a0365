"""Compile Dask graphs into columns and recipes, and run those recipes.

``compile`` is the client's way in, and ``recipes`` the executor's. Each of ``compile``, ``writes``,
``order``, ``dask`` and ``recipes`` imports only those after it. This file imports nothing, so that
executors and the scheduler pay only for what they use.
"""
