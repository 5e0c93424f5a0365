"""What a scheduler keeps on disk, so that a successor can carry on where it stopped.

The state is a snapshot of the core and a log of the steps since. The ``ledger`` goes with the core,
and has what only the driver knows. ``writer`` keeps all that up to date and ``recovery`` reads it
back, in the formats of ``files``. ``folder`` decides which scheduler may do either, and ``marks``
tell a current folder from an old copy. A ``mirror`` is a second copy, to catch up from.
"""
