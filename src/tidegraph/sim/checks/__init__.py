"""Checks on each core: its answers, its instructions, its deadlines and its internal state."""
