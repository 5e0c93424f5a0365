"""Keep the identity of ``numpy.nan`` and ``math.nan``, by which dictionaries and sets find them."""

import math
import pickle
import pkgutil
import struct
import sys
from typing import Any, Final

PICKLED: Final = pickle.BINFLOAT + struct.pack(">d", math.nan)
MARSHALLED: Final = b"g" + struct.pack("<d", math.nan)


class Named:
    """Pickled in place of a float, which a pickler would never ask how to reduce."""

    def __init__(self, module: str) -> None:
        self._name = f"{module}:nan"

    def __reduce__(self) -> Any:
        return pkgutil.resolve_name, (self._name,)


_MATH, _NUMPY = Named("math"), Named("numpy")


def stand_in(value: object) -> Named | None:
    if type(value) is not float or value == value:
        return None
    if value is getattr(sys.modules.get("numpy"), "nan", None):
        return _NUMPY
    return _MATH if value is math.nan else None


def names_in(flat: Any) -> bytes:
    """Which of a container's items are which of the two."""
    items = [*flat, *flat.values()] if type(flat) is dict else flat
    return bytes((None, _MATH, _NUMPY).index(stand_in(item)) for item in items)
