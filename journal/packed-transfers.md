# Compressing on slow links

Measurements follow.
