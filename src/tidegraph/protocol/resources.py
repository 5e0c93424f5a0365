"""Amounts of whatever workers have and tasks need, by name, such as ``{"GPU": 1}``."""

import math
from collections.abc import Mapping
from typing import Any


def checked_resources(given: Any) -> dict[str, float]:
    """Without those of which there are none. Raises ``ValueError``."""
    try:
        amounts = {name: float(amount) for name, amount in given.items()}
        if all(isinstance(name, str) and name and 0 <= x < math.inf for name, x in amounts.items()):
            return {name: amount for name, amount in amounts.items() if amount}
    except (AttributeError, TypeError, ValueError):
        pass
    raise ValueError(f"resources must be names with amounts, such as GPU=1, and not {given!r}")


def format_resources(resources: Mapping[str, float]) -> str:
    return ",".join(f"{name}={amount:g}" for name, amount in resources.items())
