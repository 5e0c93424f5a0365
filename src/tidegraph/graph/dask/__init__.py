"""Read and edit Dask's graphs. Every import of its private modules is in this package."""
