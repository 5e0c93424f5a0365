"""Compile Dask graphs into columns and recipes, and run those recipes.

This file imports nothing, so that executors and the scheduler pay only for what they use.

=============  =========  ============================================================
module         used by    for
=============  =========  ============================================================
``compiler``   client     ``compile_graph(dsk, keys)``, giving a ``CompiledGraph``
``persisted``  client     ``Persisted``, which stands for an output of an earlier graph
``once``       users      ``at_most_once(func)``
``cookbook``   executor   ``Cookbook``, which turns a recipe into a call
``blobs``      anyone     blob ids, and reading key names without unpickling
=============  =========  ============================================================
"""
