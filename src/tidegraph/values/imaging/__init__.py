"""How the analyst's own modules are pickled as an *image*, and loaded. ``images`` is the way in."""
