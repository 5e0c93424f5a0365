"""Have Dask's ``einsum`` add its terms in the order that it does with ``PYTHONHASHSEED=0``.

It lays its summed axes out by a set of letters, in the script's process. A graph may be built
before any client is open, so this acts once ``tidegraph`` is imported.
"""

import _imp
import sys
from collections.abc import Iterable
from types import FunctionType
from typing import Any, Final

from tidegraph.library_hooks import Hooks


class _Letter(str):
    def __hash__(self) -> int:
        """Python hashes source files as it does text, with this as its secret."""
        return int.from_bytes(_imp.source_hash(0, self.encode()), "little", signed=True)


def _difference(letters: Iterable[str], others: Iterable[str]) -> list[str]:
    return [str.__str__(x) for x in set(map(_Letter, letters)) - set(map(_Letter, others))]


class _Symbols(str):
    """In place of the set from which it takes letters for an ellipsis."""

    def __sub__(self, used: Iterable[str]) -> list[str]:
        return _difference(self, used)


def _with_globals(function: Any, named: dict[str, Any]) -> Any:
    made = FunctionType(function.__code__, named, None, function.__defaults__, function.__closure__)
    made.__kwdefaults__ = function.__kwdefaults__
    return made


def _einsum(original: Any, *operands: Any, **options: Any) -> Any:
    if not sys.flags.hash_randomization:
        return original(*operands, **options)
    named = original.__globals__

    def blockwise(function: Any, indices: Any, *arguments: Any, **keywords: Any) -> Any:
        inputs, _, outputs = keywords["subscripts"].partition("->")
        summed = _difference(inputs.replace(",", ""), outputs)
        return named["blockwise"](function, (*outputs, *summed), *arguments, **keywords)

    symbols = _Symbols(named["einsum_symbols"])
    parse = _with_globals(named["parse_einsum_input"], named | {"einsum_symbols_set": symbols})
    amended = named | {"blockwise": blockwise, "parse_einsum_input": parse}
    return _with_globals(original, amended)(*operands, **options)


hooks: Final = Hooks({"dask.array.einsumfuncs": {"einsum": _einsum}}, diverts=True)
