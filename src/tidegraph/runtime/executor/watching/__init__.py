"""The hooks by which an executor sees what a task does to files, stores and buckets."""
