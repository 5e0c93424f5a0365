"""Hooks by which Dask builds other graphs in the analyst's process, and keeps their marks."""
