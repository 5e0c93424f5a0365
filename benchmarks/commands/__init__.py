"""What ``python -m benchmarks COMMAND`` runs. ``__main__`` says which module has which command."""
