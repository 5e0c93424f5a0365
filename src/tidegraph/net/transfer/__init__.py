"""Values on their way from the worker that holds them to a worker or a client."""
