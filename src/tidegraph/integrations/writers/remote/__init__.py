"""Fence a write to a bucket or a remote file system."""
