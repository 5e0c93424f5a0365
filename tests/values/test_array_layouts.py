"""Numpy computes the same bits from the copy of a view as from the view."""

import numpy as np
import pytest

from tidegraph.values import decode, encode, fingerprint


class Measured(np.ndarray):
    pass


def copy_of(value):
    return decode(bytes(encode(value)))


def mark(value):
    return fingerprint(value, encode(value))


def random_view(random):
    shape = random.choice([1, 2, 7, 16, 33, 150], random.integers(1, 4))
    shape[0] = min(shape[0], 33) if len(shape) == 3 else shape[0] * random.choice([1, 9])
    view = random.normal(size=shape).astype(random.choice(["f4", "f8", "c16", ">f8"]))
    for _ in range(random.integers(1, 4)):
        match random.integers(8):
            case 0:
                view = view.transpose(random.permutation(view.ndim))
            case 1:
                view = np.broadcast_to(view, (3, *view.shape))
            case 2:
                view = view.real
            case 3 if view.shape[-1] > 3:
                view = np.lib.stride_tricks.sliding_window_view(view, 3, -1)
            case 4:
                records = np.zeros(view.shape, [("flag", "u1"), ("value", view.dtype)])
                records["value"] = view
                view = records["value"]
            case _:
                cuts = [(random.integers(n), random.choice([1, 1, 2, 5, -1])) for n in view.shape]
                view = view[(*[slice(at // 2, None, step) for at, step in cuts],)]
    return view


def observations(x):
    yield x.shape, x.dtype, x.flags.c_contiguous, x.flags.f_contiguous, x.flags.aligned
    matrix = x[(0,) * (x.ndim - 2)]
    for result in (
        *(x, x.ravel("K"), x.sum(), x.var(), x[..., ::2].sum(), np.exp(x), matrix @ matrix.T),
        *(x.sum(axis) for axis in range(x.ndim)),
        np.einsum("...i,...i", x, x),
    ):
        yield result.tobytes()


@pytest.mark.parametrize("seed", range(4))
def test_random_views_give_the_same_bits(seed):
    random = np.random.default_rng(seed)
    for _ in range(100):
        view = random_view(random)
        copy = copy_of(view) if seed % 2 else copy_of([view])[0]
        assert list(observations(copy)) == list(observations(view)), (view.shape, view.strides)


def test_a_thin_view_does_not_bring_its_base_along():
    grid = np.zeros((1000, 1000))
    for view in grid[:, 3], grid[:, :3], grid[::100, ::100], np.broadcast_to(grid[0], grid.shape):
        assert len(encode(view)) < 30_000
        assert np.ptp(np.lib.array_utils.byte_bounds(copy_of(view))) < 50_000


def test_a_broadcast_array_stays_read_only_since_one_write_would_change_many():
    copy = copy_of(np.broadcast_to(1.0, (3, 4)))
    assert (copy.strides, copy.flags.writeable) == ((0, 0), False)


def test_masked_arrays_subclasses_and_objects_keep_their_layouts_too():
    grid = np.random.default_rng(0).normal(size=(600, 400))
    for whole in np.ma.masked_greater(grid, 2), np.ma.asarray(grid), grid.view(Measured):
        whole.unit = "K"
        assert copy_of(whole).unit == "K"
        for view in whole[:130, :170], whole.T[::2]:
            copy = copy_of(view)
            assert (type(copy), copy.sum()) == (type(view), view.sum())
            assert np.ma.getmask(copy).shape == np.ma.getmask(view).shape
    objects = grid[:6, :20].astype(object).reshape(4, 5, 6).transpose(1, 2, 0)
    assert copy_of(objects).ravel("K").tolist() == objects.ravel("K").tolist()


def test_the_fingerprint_covers_gaps_but_not_what_is_in_them():
    first, second = np.zeros((2, 20, 30))
    second[:, 29] = 1
    assert mark(first[:, :29]) == mark(second[:, :29]) != mark(first[:, :29].copy())
    padded = np.dtype([("a", "u1"), ("b", "f8")], align=True)
    clean, dirty = np.zeros(4, padded), np.full(4 * padded.itemsize, 255, "u1").view(padded)
    dirty["a"] = dirty["b"] = 0
    assert mark(clean) == mark(dirty)


def test_an_empty_array_keeps_its_byte_order():
    copy = copy_of(np.zeros((0, 3), ">f8"))
    assert (copy.dtype.str, copy.shape) == (">f8", (0, 3))
