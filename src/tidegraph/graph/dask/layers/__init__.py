"""Read a large array graph a layer at a time, with no Python object for a blockwise task.

``selection`` decides whether a graph can be read this way. ``grid`` describes one blockwise layer,
``tables`` one that ``tabulating`` has built in Dask's place,
and ``layered_scan`` joins grids to the other layers, with the lazy lists and the index of
``nodes``. ``chains`` then does the work of Dask's culling and fusion, on the edges alone.
"""
