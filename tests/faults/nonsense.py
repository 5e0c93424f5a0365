"""Random messages that have the right types and make no sense."""

import math
import random
from typing import Any

import msgspec
from msgspec import inspect

_INTEGERS = [
    -(1 << 63),
    -1,
    0,
    0,
    1,
    1,
    2,
    3,
    7,
    255,
    1 << 31,
    1 << 32,
    (1 << 63) - 1,
    (1 << 64) - 1,
]
_FLOATS = [math.nan, math.inf, -math.inf, -1.0, 0.0, 1.0, 1e300]


class Inventor:
    """``known`` gives likely values by field name, which take a message past the first checks."""

    def __init__(self, seed: int, known: dict[str, list[Any]]) -> None:
        self.random = random.Random(seed)
        self.known = known
        self._length = 0

    def message(self, kinds: Any) -> Any:
        self._length = self.random.randrange(4)  # columns usually agree
        return self._invent(inspect.type_info(kinds), "")

    def mutate(self, message: Any) -> Any:
        """Change one field of a good message, or one byte if the field is a column."""
        field = self.random.choice(inspect.type_info(type(message)).fields)
        value = getattr(message, field.name)
        if isinstance(value, bytes) and value and self.random.random() < 0.8:
            changed = bytearray(value)
            changed[self.random.randrange(len(value))] = self.random.choice([0, 1, 2, 5, 128, 255])
            value = bytes(changed)
        else:
            value = self._invent(field.type, field.name)
        return msgspec.structs.replace(message, **{field.name: value})

    def _invent(self, kind: inspect.Type, name: str) -> Any:
        choose = self.random.choice
        if isinstance(kind, inspect.ListType):
            length = self._length if self.random.random() < 0.9 else self.random.randrange(4)
            return [self._invent(kind.item_type, name) for _ in range(length)]
        if self.known.get(name) and self.random.random() < 0.8:
            return choose(self.known[name])
        match kind:
            case inspect.UnionType():
                return self._invent(choose(kind.types), name)
            case inspect.StructType():
                return kind.cls(*[self._invent(field.type, field.name) for field in kind.fields])
            case inspect.TupleType():
                return tuple(self._invent(item, "") for item in kind.item_types)
            case inspect.DictType():
                return {self._invent(kind.key_type, name): self._invent(kind.value_type, "")}
            case inspect.EnumType():
                return choose(list(kind.cls))
            case inspect.BytesType():
                return self.random.randbytes(choose([0, 1, 4, 8, 100]))
            case inspect.StrType():
                return choose(["", "stdout", "warning", "\0", "é" * 300])
            case inspect.FloatType():
                return choose(_FLOATS)
            case inspect.BoolType():
                return choose([False, True])
        return choose(_INTEGERS)
