"""A running cluster: the modelled drivers and clients, with every check attached."""
