"""Choose the order of a graph's tasks. ``numbering`` is the way in."""
