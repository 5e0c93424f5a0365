"""What the commands share: engines and clusters, faults, measuring, options and reports."""
