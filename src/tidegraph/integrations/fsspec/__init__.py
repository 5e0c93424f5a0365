"""Keep fsspec's caches and listings true across processes, and wait out storage's errors."""
