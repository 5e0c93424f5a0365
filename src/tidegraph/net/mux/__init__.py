"""A second process that multiplexes a large cluster's connections for the scheduler."""
