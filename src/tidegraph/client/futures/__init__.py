"""Futures, as in Dask distributed.

A ``Future`` (``future``) is a handle on a ``Call`` (``client.call_state``), whose arguments are
encoded at once (``freezing``). The ``dispatcher`` holds it until its inputs have finished, and
sends whichever calls are ready as one graph, a ``batch``. A small result comes to the client, and
from then on no fault can touch it. A large one stays on its worker, like a persisted chunk.

``waiting`` has ``wait``, ``as_completed`` and their like. ``executor`` and ``joblib_backend`` put
other libraries' interfaces on top.
"""
