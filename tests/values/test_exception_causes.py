"""An exception that travels as a value keeps its cause and its context."""

import threading
import traceback

import pytest

from tidegraph.values import decode, encode


class OuterError(Exception):
    pass


class InnerError(Exception):
    pass


class UnloadableError(Exception):
    def __reduce__(self):
        return int, ("no number",)


@pytest.fixture(autouse=True)
def without_tblib(monkeypatch):
    """Importing Dask's bags gives it every class of exception that exists by then."""
    for kind in OuterError, InnerError, UnloadableError:
        monkeypatch.delitem(__import__("copyreg").dispatch_table, kind, raising=False)


def test_a_chain_arrives_even_if_it_is_a_cycle():
    outer, cause, context = OuterError(), InnerError("cause"), InnerError("context")
    outer.__cause__, cause.__context__, context.__context__ = cause, context, outer
    copy = decode(bytes(encode(outer)))
    assert (copy.__context__, copy.__suppress_context__) == (None, True)
    assert repr([copy.__cause__, copy.__cause__.__context__]) == repr([cause, context])


@pytest.mark.parametrize("cause", [InnerError(threading.Lock()), UnloadableError()])
def test_a_cause_that_cannot_travel_raises_only_when_it_is_examined(cause):
    outer = OuterError("no data")
    outer.__cause__ = cause
    copy = decode(bytes(encode(decode(bytes(encode(outer))))))
    assert type(cause).__name__ in "".join(traceback.format_exception(copy))
    with pytest.raises(RuntimeError, match="could not be sent"):
        isinstance(copy.__cause__, type(cause))
