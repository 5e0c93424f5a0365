"""Read and edit Dask's graphs, in the client. ``layers`` reads large arrays' graphs quickly."""
