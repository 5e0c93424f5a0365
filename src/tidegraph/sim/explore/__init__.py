"""A model checker for the production cores: every order of events, at a small size.

``models`` says what is explored. ``processes`` makes each core an immutable value, and ``state``
joins them with streams and a client. ``system`` applies an event and holds it to the ``promises``,
``choices`` lists the events that may come next, and ``search`` tries them all.
"""

from tidegraph.sim.explore.models import GROUPS, MODELS, Fault, Model
from tidegraph.sim.explore.search import Result, explore

__all__ = ["GROUPS", "MODELS", "Fault", "Model", "Result", "explore"]
