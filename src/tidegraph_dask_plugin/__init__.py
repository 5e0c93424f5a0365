"""Dask loads this as it is imported, so that it drops no ``at_most_once`` before we are.

Its only plugins at that moment are those for ``sizeof``. It survives one that raises, but not one
that cannot be loaded. So this stands outside ``tidegraph``, which may be shadowed or broken.
"""


def register(sizeof: object) -> None:
    import tidegraph  # noqa: F401  # which sets its ``mark_hooks``
