"""The paths that a task names are found without running any of it."""

import collections
import dataclasses
import enum
import functools
import marshal
import os
import pickle
from pathlib import Path

import fsspec
import numpy as np
import pandas as pd
import pytest

from tidegraph.graph.recipes import instructions as op
from tidegraph.graph.recipes.texts import Texts
from tidegraph.values.codec import SuppliedPickler, encode


def texts_in(value):
    encoded = bytes(encode(value, None, SuppliedPickler))
    return Texts(lambda _: encoded).of(marshal.dumps((op.EXPRESSION, [op.SHARED, 0])))


def in_a_method(path):
    @dataclasses.dataclass
    class Reader:
        root: Path

        def read(self):
            return self.root

    return Reader(Path(path)).read


@pytest.mark.parametrize(
    "holding",
    [
        *(Path, os.fsencode, np.str_, fsspec.open, in_a_method),
        lambda path: lambda: path,
        lambda path: functools.partial(open, file=path),
        lambda path: enum.Enum("Sources", {"A": path}).A,
        lambda path: collections.OrderedDict({path: 1}),
        lambda path: collections.deque([{path}]),
        lambda path: np.array([path]),
        lambda path: pd.DataFrame({"file": [path]}),
        lambda path: (list(map(str, range(100_000))), path, list(map(str, range(100_000)))),
    ],
)
def test_a_path_is_found_in(holding):
    assert "/data/x" in texts_in(holding("/data/x"))


def test_nothing_in_a_pickle_is_called(tmp_path):
    class Eager:
        def __reduce__(self):
            return os.mkdir, (str(tmp_path / "made"),)

    for value in Eager(), pickle.dumps(Eager(), 5), pickle.dumps(Eager(), 5) + b"\x80\x05\x95":
        assert str(tmp_path / "made") in texts_in(value)
    assert not (tmp_path / "made").exists()
