"""The process beside each executor that sees its system calls. ``recorder`` is the way in."""
