"""Workloads and faults, drawn from a seed."""
