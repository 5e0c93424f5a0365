"""Which values are copied or saved against failures, and where to."""
