"""Choose the order of a graph's tasks. ``integrations.dask.numbering`` is the way in."""
