"""Whatever a task raises reaches its client as a TaskError that names it."""

import errno
import json
import pickle
import threading
import traceback

import pytest

from tidegraph.errors import GraphError, TaskError
from tidegraph.values import Stage, decode_failure, encode_failure


class Demanding(Exception):
    def __init__(self, station, *, depth):
        super().__init__(f"{station} at {depth}")
        self.depth = depth


class Undecodable(Exception):
    def __reduce__(self):
        return int, ("not a number",)


class Unprintable(Exception):
    def __str__(self):
        raise RuntimeError


def delivered(error, *details):
    try:
        raise error
    except BaseException as caught:
        return decode_failure(encode_failure(caught, *details), ("x", 1), ["first", "second"])


@pytest.mark.parametrize(
    "cause",
    [
        ValueError("bad"),
        KeyError("k"),
        MemoryError(),
        ConnectionResetError(errno.ECONNRESET, "reset"),
        UnicodeDecodeError("utf-8", b"\xff", 0, 1, "bad byte"),
        json.JSONDecodeError("bad", "{", 0),
        Demanding("buoy", depth=3),
        Unprintable(),
    ],
)
def test_it_is_also_the_tasks_own_exception(cause):
    error = delivered(cause)
    for copy in (error, pickle.loads(pickle.dumps(error))):
        assert isinstance(copy, TaskError)
        assert isinstance(copy, type(cause))
        assert type(copy.cause) is type(cause)
        assert copy.key == ("x", 1)
        assert "('x', 1)" in str(copy)
        assert "raise error" in copy.remote_traceback
    assert traceback.extract_tb(error.__cause__.__traceback__)[-1].name == "delivered"


def test_it_has_the_causes_attributes():
    assert delivered(Demanding("buoy", depth=3)).depth == 3
    error = delivered(FileNotFoundError(errno.ENOENT, "gone", "a.nc"))
    assert (error.errno, error.filename) == (errno.ENOENT, "a.nc")


@pytest.mark.parametrize("cause", [SystemExit(3), KeyboardInterrupt(), StopIteration()])
def test_control_flow_exceptions_do_not_act_on_the_client(cause):
    error = delivered(cause)
    assert type(error) is TaskError
    assert type(error.cause) is type(cause)


@pytest.mark.parametrize("cause", [ValueError(threading.Lock()), Undecodable("why")])
def test_an_exception_that_cannot_travel_leaves_its_text(cause):
    error = delivered(cause)
    assert type(cause).__name__ in str(error)
    assert "raise error" in "".join(traceback.format_exception(error))


def test_a_bad_value_names_its_producer():
    assert "result of task 'second'" in str(delivered(ImportError(), Stage.DECODING_INPUT, 1))
    assert "cannot be pickled" in str(delivered(TypeError(), Stage.ENCODING_RESULT))


def test_graph_errors_pickle_with_their_key():
    assert pickle.loads(pickle.dumps(GraphError("bad", "k"))).key == "k"
