"""Give a dataframe the partitions that it has in a serial run, or refuse what would see them."""
