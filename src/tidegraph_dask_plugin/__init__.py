"""Import Tidegraph when a program first says ``dask.annotate(at_most_once=...)``, and not before.

Dask keeps no trace of an annotation that it drops, so somebody must see one being made. Its only
plugins that load as it is imported are those for ``sizeof``. It does not survive one that cannot be
loaded, so this stands outside ``tidegraph``, which may be shadowed or broken.
"""

import importlib.util
import sys
from importlib.machinery import ModuleSpec
from typing import Any


class _Annotations:
    """Stands before Dask's context variable, until the first mark."""

    def __init__(self, variable: Any) -> None:
        self._variable, self.get, self.reset = variable, variable.get, variable.reset

    def set(self, annotations: dict[str, Any]) -> Any:
        if annotations.get("at_most_once"):
            from tidegraph.integrations.safeguards import (  # and so sets ``mark_hooks``
                checks,
                registry,
            )

            vars(sys.modules["dask.base"])["_annotations"] = self._variable
            checks.require(registry.MARKS)  # this call began before any hook could see it
        return self._variable.set(annotations)


class _UntilDaskHasIt:
    """That variable is made later in ``import dask``, which goes on to import other modules."""

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        if name != "dask.delayed":
            return None
        sys.meta_path.remove(self)
        base: Any = importlib.import_module("dask.base")
        if hasattr(base, "_annotations"):
            base._annotations = _Annotations(base._annotations)
        else:  # another version of Dask, whose marks must not be lost either
            import tidegraph  # noqa: F401
        return importlib.util.find_spec(name)  # since our caller would now skip a finder


def register(sizeof: object) -> None:
    if "tidegraph" not in sys.modules:
        sys.meta_path.insert(0, _UntilDaskHasIt())
