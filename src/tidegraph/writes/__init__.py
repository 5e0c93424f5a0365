"""Change a file so that no fault or rival does harm: turns, fences and staging folders.

The client and executors both use these. ``integrations.writers`` has libraries' writers do so.
"""
