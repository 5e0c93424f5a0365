"""A copy of a column of Arrow's has the token of the original, and so does what is made of it."""

import decimal

import pandas as pd
import pyarrow as pa
import pytest
from dask.tokenize import normalize_token

from tidegraph.values import arrow_tokens
from tidegraph.values.codec import decode, encode

MAKERS = {
    "str": str,
    pd.ArrowDtype(pa.string()): str,
    "int64[pyarrow]": int,
    "bool[pyarrow]": lambda i: i % 3 == 0,
    pd.ArrowDtype(pa.decimal128(9, 0)): decimal.Decimal,
    pd.ArrowDtype(pa.list_(pa.int64())): lambda i: [i, 1],
    pd.ArrowDtype(pa.struct([("a", pa.string())])): lambda i: {"a": str(i)},
    pd.ArrowDtype(pa.dictionary(pa.int32(), pa.string())): lambda i: str(i % 4),
}


def sent(value):
    with arrow_tokens.keeping():
        return bytes(encode(value))


@pytest.mark.parametrize("nulls", [False, True])
@pytest.mark.parametrize("dtype", MAKERS, ids=str)
def test_slices_keep_their_tokens(dtype, nulls):
    items = [None if nulls and i % 5 == 0 else MAKERS[dtype](i) for i in range(300)]
    whole = pd.Series(pd.array(items, dtype))
    slices = [whole.iloc[a:b] for a, b in [(0, 99), (3, 99), (16, 101), (35, 300), (5, 5)]]
    for column in [whole, *slices, pd.concat(slices), whole.take(range(299, 0, -2))]:
        copy = decode(blob := sent(column))
        copy.array._pa_array.validate(full=True)
        assert copy.equals(column)
        assert sent(copy) == blob
        for step in (lambda x: x, lambda x: x.iloc[8:30], lambda x: x.iloc[::2]):
            assert arrow_tokens.normalized(step(copy)) == normalize_token(step(column))
        if dtype == "str":
            for step in (lambda x: x.str.upper(), lambda x: x.fillna("a"), lambda x: x + "a"):
                assert arrow_tokens.normalized(step(copy)) == normalize_token(step(column))


def test_a_slice_travels_without_the_rest():
    assert len(sent(pd.Series(["a" * 100, None] * 5000).iloc[4001:4005])) < 2000
