"""Let YAML's writers take a set that remembers its order."""

from typing import Any, Final

from tidegraph.library_hooks import Hooks
from tidegraph.values import sets


def _represent(original: Any, representer: Any, data: Any) -> Any:
    """YAML's writers go by the exact class."""
    known = representer.yaml_representers
    for kind in (sets.OrderedSet, sets.OrderedFrozenSet):
        if kind._base in known:
            known[kind] = known[kind._base]
    return original(representer, data)


yaml_hooks: Final = Hooks(
    {
        f"{x}.representer": {"BaseRepresenter.represent": _represent}
        for x in ("yaml", "ruamel.yaml")
    },
    everywhere=False,
)
