"""What an executor and its recorder share about a run's files: records, half files and undoing."""
