"""A pytest plugin that has even the smallest array graphs compiled by layers, and into cones."""

import pytest

from tests.fuzz.paths import EVERY_CONE


@pytest.fixture(autouse=True)
def every_cone(monkeypatch: pytest.MonkeyPatch) -> None:
    for name, value in EVERY_CONE.items():
        monkeypatch.setattr(f"tidegraph.{name}", value)
