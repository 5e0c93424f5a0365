"""Which worker a task should run on, and how much work a worker should have."""
