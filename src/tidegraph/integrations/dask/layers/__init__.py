"""Read a large array graph a layer at a time, with no Python object for most of its tasks.

``selection`` decides whether a graph can be read this way. ``grid`` describes one blockwise layer,
and ``tables`` one that ``tabulating`` or ``overlaps`` has built in Dask's place. ``layered_scan``
joins them to the other layers, with the lazy lists of ``column`` and the index of ``nodes``.
``chains`` then does the work of Dask's culling and fusion, on the edges alone.
"""
