"""Turn results into the tables of the documents: ``python -m benchmarks.publish``."""
