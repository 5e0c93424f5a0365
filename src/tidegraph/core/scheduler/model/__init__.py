"""What the scheduler knows. Each part says whether ``safety`` or ``policy`` writes it."""
