"""Give tasks the analyst's own modules. ``client.own_modules`` sends them."""
