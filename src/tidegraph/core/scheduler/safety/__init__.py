"""The half of the scheduler that the promises rest on. It chooses nothing that is only about speed.

It never calls ``policy``. It leaves news instead: tasks in ``Graph.fresh``, values in
``Copies.exposed``, graphs in ``Cluster.stirred`` and workers in ``Cluster.touched``.
"""
