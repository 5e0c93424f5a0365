"""Hooks on the libraries that tasks use, where they need nothing of the executor's own."""
