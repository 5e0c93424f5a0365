"""User data that the scheduler keeps without looking inside. The core never sees it."""
