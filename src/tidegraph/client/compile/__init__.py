"""Turn a graph into the columns and recipes that a scheduler is sent."""
