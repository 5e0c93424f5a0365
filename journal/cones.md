# Cones: one task for the work on a few chunks
