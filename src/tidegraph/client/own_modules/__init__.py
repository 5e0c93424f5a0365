"""Take an image of the analyst's own modules, and refuse what such a copy would lack."""
