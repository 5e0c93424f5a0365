"""Arrays in one value that share memory still do so for its reader."""

import array
import ctypes
import io

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import xarray as xr
from numpy.lib.stride_tricks import sliding_window_view

from tidegraph.values import decode, encode, fingerprint


def grid():
    return np.arange(240.0).reshape(12, 20)


def fields():
    table = np.ones(9, [("a", "i1"), ("b", "f8"), ("c", "i2")])
    return table[["a", "c"]], table[["b"]], table["b"]


VIEWS = {
    "a slice": lambda a: (a, a[3:5]),
    "the base last": lambda a: (a[::-1, 2], a.T, a),
    "a row and a column": lambda a: (a[4], a[:, 7]),
    "overlapping ranges": lambda a: (a[1:], a[:-1]),
    "another type": lambda a: (a[2:].view("u1"), a[1:4]),
    "windows": lambda a: (a[0], sliding_window_view(a[0], 3), np.broadcast_to(a[0], (2, 20))),
    "masked": lambda a: (m := np.ma.masked_less(a, 9, copy=False), m[:2]),
    "variables": lambda a: (xr.Variable(("x", "y"), a), a[1]),
    "fields": lambda _: fields(),
    "many": lambda a: (*a.reshape(2, -1).T, a[1]),
}


@pytest.mark.parametrize("name", VIEWS)
def test_a_write_to_one_view_shows_in_the_others(name):
    def seen(views):
        return [np.asarray(view).tolist() for view in views]

    original, twin = VIEWS[name](grid()), VIEWS[name](grid())
    assert fingerprint(original, encode(original)) == fingerprint(twin, encode(twin))
    copy = decode(bytes(encode(original)))
    for number in range(len(original)):
        assert seen(copy) == seen(original)
        if np.asarray(original[number]).flags.writeable:
            copy[number][...] = original[number][...] = number + 1
    assert seen(copy) == seen(original)


def test_an_array_and_its_transpose_are_sent_once_and_multiply_as_before():
    a = np.random.default_rng(0).normal(size=(500, 50))
    blob = bytes(encode((a.T, a)))
    left, right = decode(blob)
    assert len(blob) < 1.1 * a.nbytes
    assert (left @ right).tobytes() == (a.T @ a).tobytes()


def test_views_with_nothing_in_common_do_not_bring_their_base():
    a = np.zeros((1000, 1000))
    assert all(view.base.nbytes < 1e5 for view in decode(bytes(encode((a[:, 0], a[:, 1])))))


def test_views_of_objects_refuse_a_write():
    objects = np.array([None, "a", 1])
    whole, part = decode(bytes(encode((objects, objects[1:]))))
    assert part.tolist() == ["a", 1]
    with pytest.raises(ValueError, match="read-only"):
        whole[1] = "b"


def test_columns_come_apart_although_arrays_beside_them_do_not():
    series, a = pd.Series([1.0, 2.0]), grid()
    first, second, whole, row = decode(bytes(encode((series, series[:], a, a[0]))))
    first.iloc[0] = row[0] = -1
    assert (second.iloc[0], whole[0, 0]) == (1, -1)


@pytest.mark.parametrize("make", [bytearray, lambda data: array.array("q", data)])
@pytest.mark.parametrize("step", [1, -1])
def test_a_view_of_a_buffer_beside_it_stays_one(make, step):
    buffer = make(bytes(range(64)))
    original = (buffer, np.frombuffer(buffer, "u1", offset=8)[::-2])
    copy = decode(bytes(encode(original[::step])))[::step]
    for own, view in original, copy:
        own[-1], view[9] = 7, 200
    assert (copy[0], copy[1].tolist()) == (original[0], original[1].tolist())
    with pytest.raises(BufferError):
        copy[0].append(0)


@pytest.mark.parametrize("step", [1, -1])
def test_a_view_of_a_file_in_memory_stays_one(step):
    file = io.BytesIO(bytes(16))
    original = (file, np.frombuffer(file.getbuffer(), "u1", offset=2))
    file, view = decode(bytes(encode(original[::step])))[::step]
    file.getbuffer()[2], view[1] = 7, 8
    assert (file.read(4), view[0]) == (bytes([0, 0, 7, 8]), 7)
    with pytest.raises(BufferError):
        file.write(b"a")


class Pair(ctypes.Structure):
    _fields_ = (("first", ctypes.c_int32), ("second", ctypes.c_int32))


def test_a_view_of_a_c_structure_stays_one():
    pair, view = decode(bytes(encode((pair := Pair(1, 2), np.frombuffer(pair, "i4")))))
    pair.first, view[1] = 3, 4
    assert (view[0], pair.second) == (3, 4)


@pytest.mark.parametrize(
    "wrap", [pa.array, lambda a: pa.array(a)[1:], lambda a: pa.table({"a": a})["a"]]
)
def test_a_write_to_an_array_shows_in_the_arrow_column_over_it(wrap):
    column, numbers = decode(bytes(encode((wrap(numbers := np.arange(9.0)), numbers))))
    numbers[-1] = -1
    assert column[-1].as_py() == -1


def test_a_view_of_an_arrow_buffer_stays_one():
    buffer = pa.allocate_buffer(16)
    buffer, view = decode(bytes(encode((buffer, np.frombuffer(buffer, "u1")[4:]))))
    memoryview(buffer)[4], view[1] = 7, 8
    assert (view[0], buffer[5]) == (7, 8)


def test_a_view_of_an_arrow_column_still_refuses_a_write():
    column, view = decode(bytes(encode((column := pa.array([1, 2]), column.to_numpy()))))
    assert column.to_pylist() == view.tolist() == [1, 2]
    with pytest.raises(ValueError, match="read-only"):
        view[0] = 5


def test_an_array_under_an_arrow_column_of_pandas_refuses_a_write():
    series = pd.Series(
        pd.arrays.ArrowExtensionArray(pa.array(numbers := np.arange(9.0))), copy=False
    )
    series, numbers = decode(bytes(encode((series, numbers))))
    assert series.tolist() == numbers.tolist()
    with pytest.raises(ValueError, match="read-only"):
        numbers[0] = 5


def test_a_view_does_not_bring_a_buffer_that_is_not_in_the_value():
    assert len(encode([np.frombuffer(bytearray(100_000), "u1")[:8]])) < 1000


HOLDERS = {
    "series": lambda a: pd.Series(a[1], copy=False),
    "frame": lambda a: pd.DataFrame(a, copy=False),
    "objects": lambda a: pd.Series(a[1], copy=False, dtype=object),
    "times": lambda a: pd.Series(a[1].view("M8[ns]"), copy=False),
    "nullable": lambda a: pd.Series(pd.arrays.FloatingArray(a[1], a[1] < 0), copy=False),
}


@pytest.mark.parametrize("name", HOLDERS)
def test_a_view_and_the_pandas_object_that_shares_its_memory_refuse_a_write(name):
    def make():
        a = grid().astype(object if name == "objects" else float)
        return HOLDERS[name](a), a[1], pd.DataFrame({"n": [1.0]}), grid()

    original, twin = make(), make()
    assert fingerprint(original, encode(original)) == fingerprint(twin, encode(twin))
    holder, view, other_frame, other_array = decode(bytes(encode(original)))
    assert holder.equals(original[0]) and view.tolist() == original[1].tolist()
    with pytest.raises(ValueError, match="read-only"):
        view[0] = 5
    with pytest.raises(ValueError, match=r"read-only|datetime64"):  # pandas blames a time's unit
        holder.iloc[1] = original[0].to_numpy().flat[2]
    other_frame.iloc[0] = other_array[0] = 5


def test_a_frame_refuses_a_write_that_its_own_values_would_miss():
    frame = pd.DataFrame({"a": [1.0, 2.0], "b": [3, 4]})
    copy, _ = decode(bytes(encode((frame, frame["a"].to_numpy()))))
    copy.loc[0, "b"] = 5
    with pytest.raises(ValueError, match="read-only"):
        copy.loc[0, "a"] = 5.0
