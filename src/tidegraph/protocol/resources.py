"""Amounts of whatever workers have and tasks need, by name, such as ``{"GPU": 1}``."""

import math
from collections.abc import Mapping
from itertools import islice
from typing import Any, Final

SLOTS: Final = "worker slots"
"""The resource that ``cores`` asks for. A worker that has several need not declare them."""

LONGEST_NAME: Final = 100
_MOST_SHOWN: Final = 8
_ROUNDING: Final = 1e-9  # so that ten tenths fit in one


def checked_resources(given: Any) -> dict[str, float]:
    """Without those of which there are none. Raises ``ValueError``."""
    try:
        amounts = {name: float(amount) for name, amount in given.items()}
        if all(_is_name(name) and 0 <= x < math.inf for name, x in amounts.items()):
            return {name: amount for name, amount in amounts.items() if amount}
    except (AttributeError, TypeError, ValueError):
        pass
    raise ValueError(
        f"resources must be names with amounts, such as GPU=1, and not {given!r:.200}. "
        f"A name has up to {LONGEST_NAME} printable characters"
    )


def _is_name(name: object) -> bool:
    return isinstance(name, str) and 0 < len(name) <= LONGEST_NAME and name.isprintable()


def cores_in(need: dict[str, float]) -> int:
    return max(1, int(need.get(SLOTS, 1)))


def use(left: dict[str, float], need: dict[str, float]) -> None:
    for name, amount in need.items():
        left[name] = left.get(name, 0.0) - amount


def covers(resources: dict[str, float], need: dict[str, float], times: int = 1) -> bool:
    return all(resources.get(name, 0.0) + _ROUNDING >= times * x for name, x in need.items())


def fit_to_show(needs: list[dict[str, float]]) -> list[dict[str, float]]:
    """The first few, with safe names, since a client need not have checked them."""
    return [
        {
            name if _is_name(name) else repr(name[:LONGEST_NAME])[:LONGEST_NAME]: amount
            for name, amount in islice(need.items(), _MOST_SHOWN)
        }
        for need in needs[:_MOST_SHOWN]
    ]


def format_resources(resources: Mapping[str, float]) -> str:
    return ",".join(f"{name}={amount:g}" for name, amount in resources.items())
