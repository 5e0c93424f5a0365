"""Dataframes that skip pandas' own pickling come back the same, and as independent copies."""

import numpy as np
import pandas as pd
import pytest

from tidegraph.values import decode, encode, fingerprint


class Subclass(pd.DataFrame):
    pass


def mixed():
    return pd.DataFrame(
        {
            "int": np.arange(6),
            "float": np.arange(6.0),
            "text": list("abcdef"),
            "again": np.arange(6) * 2,
            "once more": np.arange(6) * 3,
            "bool": np.arange(6) > 2,
            "object": pd.Series([None, (1,), "x", 2, 3.0, [4]], dtype=object),
            "kind": pd.Categorical(list("xyxyxy"), ordered=True),
            "masked": pd.array([1, None, 3, 4, 5, 6], "Int64"),
            "when": pd.date_range("2000", periods=6),
            "zoned": pd.date_range("2000", periods=6, tz="Europe/Oslo"),
            "span": pd.to_timedelta(np.arange(6), "s"),
            "period": pd.period_range("2000", periods=6, freq="M"),
        }
    )


def with_attrs():
    frame = mixed()
    frame.attrs["unit"] = "K"
    return frame


FRAMES = {
    "mixed": mixed,
    "no rows": lambda: mixed().iloc[:0],
    "no columns": lambda: mixed()[[]],
    "nothing": pd.DataFrame,
    "strided": lambda: mixed().iloc[::-2, ::-1],
    "taken": lambda: mixed().take([4, 0, 4]).rename_axis(index="a", columns="b"),
    "transposed": lambda: pd.DataFrame(np.arange(12.0).reshape(3, 4)).T,
    "by text": lambda: mixed().set_index("text"),
    "by time": lambda: mixed().set_axis(pd.date_range("2000", periods=6)),
    "by two": lambda: mixed().set_index(["int", "kind"]),
    "odd labels": lambda: pd.DataFrame([[1, 2, 3]], columns=pd.Index(["a", None, "a"], dtype=str)),
    "nullable labels": lambda: pd.DataFrame([[1]], columns=pd.Index(["a"], dtype="string")),
    "attrs": with_attrs,
    "flags": lambda: mixed().set_flags(allows_duplicate_labels=False),
    "subclass": lambda: Subclass(mixed()),
    "large": lambda: pd.DataFrame({"a": np.arange(50_000), "b": 1}).iloc[7:],
}


@pytest.mark.parametrize("make", FRAMES.values(), ids=FRAMES)
def test_frames_round_trip(make):
    frame = make()
    copy = decode(bytes(encode(frame)))
    pd.testing.assert_frame_equal(copy, frame, check_index_type=True, check_column_type=True)
    assert (type(copy), copy.attrs) == (type(frame), frame.attrs)


@pytest.mark.parametrize("make", FRAMES.values(), ids=FRAMES)
def test_a_frame_made_again_has_the_same_fingerprint(make):
    frame, again = make(), make()
    assert fingerprint(frame, encode(frame)) == fingerprint(again, encode(again))


def test_changing_one_copy_leaves_the_next_alone():
    blob = bytes(encode(mixed()))
    changed = decode(blob)
    changed.iloc[0, 0] = 99
    changed.columns.name = "renamed"
    changed.columns._data[1] = "other"
    changed["new"] = 1
    pd.testing.assert_frame_equal(decode(blob), mixed())


@pytest.mark.parametrize("name", mixed().columns)
@pytest.mark.parametrize("make", [mixed, with_attrs, lambda: Subclass(mixed())])
def test_what_pandas_had_yet_to_copy_comes_back_independent(make, name):
    frame = make()
    frame["twin"] = frame[name]
    value = (
        frame,
        frame.copy(deep=False),
        frame[name],
        frame[name],
        frame.set_index(name, drop=False),
    )
    frame, shallow, series, other, indexed = decode(bytes(encode(value)))
    first, second = series.iloc[:2]
    frame.loc[2, "twin"] = second
    series.iloc[0] = second
    indexed.iloc[0, indexed.columns.get_loc(name)] = second
    for untouched in frame[name], shallow[name], shallow["twin"], other:
        pd.testing.assert_series_equal(untouched, mixed()[name], check_names=False)
    assert indexed.index[0] is first or indexed.index[0] == first


@pytest.mark.parametrize(
    "dtype", ["Int64", "Float32", "boolean", "category", "string", "int64[pyarrow]", "Sparse[int]"]
)
@pytest.mark.parametrize("wrap", [pd.DataFrame, pd.Series, pd.Index, lambda array: array])
def test_the_fingerprint_leaves_out_what_a_dtype_remembers(dtype, wrap):
    value = wrap(pd.array([1, 0, 1], dtype))
    kind = value.dtypes[0] if wrap is pd.DataFrame else value.dtype
    vars(kind).pop("_cache", None)
    before = fingerprint(value, encode(value))
    for name in dir(kind):
        getattr(kind, name, None)
    assert fingerprint(value, encode(value)) == before


def test_arrow_columns_keep_their_chunks():
    numbers = np.random.default_rng(1).normal(size=(20, 101))
    joined = pd.concat([pd.Series(row, dtype="float64[pyarrow]") for row in numbers])
    assert decode(bytes(encode(joined))).sum() == joined.sum()
