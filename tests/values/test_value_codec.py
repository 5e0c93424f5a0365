"""Values come back equal and writable, and large ones are copied only once."""

import mmap
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest

from tidegraph.values import Parts, decode, encode, fingerprint
from tidegraph.values.segments import LARGE

GRID = np.arange(24.0).reshape(2, 3, 4)


def mark(value):
    return fingerprint(value, encode(value))


@pytest.mark.parametrize(
    "value",
    [None, True, 2**80, -0.0, "", "\ud800", b"", b"x" * LARGE, "x" * LARGE, bytearray(3), [(1,)]],
    ids=lambda value: type(value).__name__,
)
def test_builtins_round_trip(value):
    encoded = encode(value)
    assert len(encoded) > 0
    assert isinstance(encoded, Parts) == (len(encoded) >= LARGE)
    assert repr(decode(bytes(encoded))) == repr(value)


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize(
    "array",
    [
        GRID,
        GRID.T,
        GRID.transpose(1, 2, 0),
        GRID[::-1, 1:, ::2],
        GRID[:0],
        GRID.astype(">i2"),
        GRID.astype("M8[ns]"),
        GRID.astype("U3"),
        GRID.astype(object),
        np.array(3.0),
        np.zeros(3, [("a", "i1"), ("b", "f8")]),
        np.frombuffer(bytes(32), [("a", "i8")]),
        np.ma.masked_less(GRID, 3),
    ],
)
def test_arrays_come_back_private_and_writable(array, nested):
    blob = bytes(encode({"in": array} if nested else array))
    for _ in range(2):
        copy = decode(blob)["in"] if nested else decode(blob)
        assert (type(copy), copy.dtype, copy.shape) == (type(array), array.dtype, array.shape)
        assert copy.tolist() == array.tolist()
        copy[...] = np.zeros((), array.dtype)


def test_a_large_array_is_neither_copied_to_encode_nor_to_decode():
    array = np.arange(60_000.0).reshape(30, 40, 50).transpose(2, 0, 1)
    encoded = encode([1, array])
    assert np.shares_memory(np.asarray(encoded.parts[-1]), array)
    region = mmap.mmap(-1, len(encoded))
    region.write(bytes(encoded))
    _, copy = decode(memoryview(region))
    assert np.shares_memory(copy, np.frombuffer(region, "u1"))
    assert copy.ctypes.data % 64 == 0
    assert copy.strides == array.strides
    assert (copy == array).all()


def test_a_dataframe_keeps_its_columns_out_of_the_pickle():
    rows = np.arange(40_000)
    table = pd.DataFrame({"n": rows, "when": rows.astype("M8[s]"), "text": rows.astype(str)})[::2]
    encoded = encode(table)
    assert len(encoded.parts[1]) < 4000
    copy = decode(bytes(encoded))
    pd.testing.assert_frame_equal(copy, table)
    copy.iloc[0, 0] = 5


def test_an_instance_of_a_scripts_class_comes_back_from_another_process():
    script = """
import subprocess, sys
from tidegraph.values import decode, encode
class Reading:
    def doubled(self):
        result = Reading()
        result.value = 2 * self.value
        return result
first = Reading()
first.value = 4
worker = (
    "import sys; from tidegraph.values import decode, encode;"
    "sys.stdout.buffer.write(encode([decode(sys.stdin.buffer.read()).doubled()]))"
)
(second,) = decode(subprocess.check_output([sys.executable, "-c", worker], input=encode(first)))
assert type(second) is Reading and second.value == 8
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_fingerprints_ignore_string_identity_in_a_flat_container():
    word, twin = "tide", "".join(["ti", "de"])
    assert mark([word, word]) == mark([word, twin])


def test_fingerprints_differ_for_values_that_behave_differently():
    row, members = [1], {1}
    values = [
        *(1, 1.0, True, "1", b"1", 0.0, -0.0, None, [1], (1,), {1}, {1.0}, frozenset([1])),
        *({1: 2, 3: 4}, {3: 4, 1: 2}, [row, row], [row, [1]], [members, members], [members, {1}]),
        *(GRID, GRID.T, GRID.ravel(), GRID.view("i8"), np.asfortranarray(GRID), GRID + 1),
        *([{1}, GRID], [{1}, GRID + 1], np.zeros(LARGE), np.ones(LARGE), {"a"}, {b"a"}),
    ]
    marks = {mark(value) for value in values}
    assert len(marks) == len(values)
    assert all(0 <= value < 2**64 for value in marks)


def test_a_set_that_contains_itself_still_has_a_fingerprint():
    class Member:
        pass

    member = Member()
    member.group = {member}
    assert mark(member.group) == mark(member.group)


@pytest.mark.parametrize("code", [*"?bHlqefdgD", "M8[s]", "U2"])
def test_numpy_scalars_keep_their_types(code):
    value = np.ones(1, code)[0]
    copy = decode(encode(value))
    assert (copy, copy.dtype) == (value, value.dtype)
    assert isinstance(copy, np.generic)
