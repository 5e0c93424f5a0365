"""Whose turn it is, and which slots and resources a task may use."""
