import pytest

from tidegraph.graph.rewrites import layer


@pytest.fixture
def always_exchange(monkeypatch):
    """Even arrays of very few chunks."""
    monkeypatch.setattr(layer, "PIECES_PER_TASK", 0)
