"""Keep a path that a task cannot see, for lack of a mount or of rights, from looking empty."""
