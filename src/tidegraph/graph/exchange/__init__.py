"""All-to-all exchanges: how a graph says that it has one, and how values are cut and joined."""
