"""Mounts, rights, and Tidegraph's own folders beside users' data. Any process may use these."""
