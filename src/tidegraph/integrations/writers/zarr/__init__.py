"""Zarr's and Icechunk's stores: their cells, fences and appends."""
