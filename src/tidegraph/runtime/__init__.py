"""The processes: they carry out what the cores decide, and decide nothing."""
