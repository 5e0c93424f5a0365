"""Finding workers that are slow, late or badly linked, and doing without them."""
