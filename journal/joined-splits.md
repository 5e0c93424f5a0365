# One split for several small chunks

Measurements follow.
