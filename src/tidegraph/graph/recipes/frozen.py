"""A call whose function and arguments were each encoded when it was submitted.

Futures' calls are compiled later, many at a time, and must not see what has changed meanwhile. Each
run decodes its own copies, so an answer cannot depend on which calls shared a graph.
"""

import marshal
from contextvars import ContextVar
from typing import Any, Final

from tidegraph.values import origins, randomness
from tidegraph.values.codec import Verbatim, decode, recode

SUPPLIED: Final = b"="
"""In place of a function: the call's value is its arguments, encoded as the client sent them."""

SUBMITTED: Final = "submitted"  # one scope for all of a client's calls

_inputs: Final[ContextVar[list[Any]]] = ContextVar("inputs")


def run(
    function: bytes, imported: list[Any] | None, small: bytes, keywords: bytes, arguments: bytes
) -> Any:
    """``small`` lists the call's inputs, if it has any: each encoded, or None for the next import.

    ``arguments`` is a tuple, or else a list of that and the keywords, if those are its own, and
    perhaps the function too.
    """
    if function == SUPPLIED:
        return Verbatim(arguments)
    rest = iter(imported or ())
    blobs = marshal.loads(small) if small else ()
    inputs = [next(rest) if blob is None else decode(blob) for blob in blobs]
    if origins.current is not None and origins.current.met:
        origins.current.admit_undecoded(imported)
        origins.current.join(inputs, recode)
    token, randomness.scope = _inputs.set(inputs), SUBMITTED
    try:
        try:
            called: Any = function and decode(function)
            named, given = keywords and decode(keywords), decode(arguments)
        finally:
            _inputs.reset(token)
        if type(given) is list:
            given, named, called = (*given, called)[:3]
        return called(*given, **named or {})
    finally:
        randomness.scope = ""


def input_at(index: int) -> Any:
    """What a future among a call's arguments is unpickled as."""
    return _inputs.get()[index]


def late_input_at(index: int) -> Any:
    """Likewise, a random generator that an earlier call was given too."""
    inputs = _inputs.get()
    inputs[index] = randomness.refusing(inputs[index])
    return inputs[index]


def same(value: Any) -> Any:
    """The call behind scattered data."""
    return value


class Encoded:
    """A literal that arrives decoded."""

    def __init__(self, blob: bytes) -> None:
        self._blob = blob

    def __reduce__(self) -> tuple[Any, ...]:
        return decode, (self._blob,)
