"""Scripts that each time one part of the system alone: ``python -m benchmarks.parts.NAME``."""
