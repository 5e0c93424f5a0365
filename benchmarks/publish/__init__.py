"""Turn results into the tables and charts of the documents: ``python -m benchmarks.publish``."""
