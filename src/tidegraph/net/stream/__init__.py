"""Ordered messages to and from the scheduler, which survive the loss of a connection."""
