"""Slicing encoded splits gives what taking from the objects gives."""

import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from tests.support.exchanges import cut, digest
from tidegraph.graph.exchange.pieces import Pieces, take
from tidegraph.values import decode, encode, pieces
from tidegraph.values.headers import PIECES_HEADER

PARTS = 8
rows = st.lists(st.sampled_from([-1, 0, 1, 1, 3, 200, 200]), min_size=PARTS, max_size=PARTS)


def bundle(blobs: dict[int, bytes], first: int, stop: int, step: int = 1000) -> bytes:
    """What a worker would send that holds these splits, each named by its place."""
    indexes = []
    for blob in map(memoryview, blobs.values()):
        length = pieces.index_size(blob[: PIECES_HEADER.size], len(blob))
        indexes.append(pieces.read_index(blob[:length], len(blob)))
    names = np.array(list(blobs))
    catalog = pieces.Catalog(names.astype("<i8").tobytes(), names.astype("<i4").tobytes(), indexes)
    layout = catalog.layout(first, stop)
    whole = bytearray(layout.head.ljust(layout.size))
    for at in range(0, layout.size, step):
        for name, offset, start, end in layout.ranges(at, min(at + step, layout.size)):
            whole[at + start : at + end] = blobs[name][offset : offset + end - start]
    return bytes(whole)


@settings(derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow])
@given(st.lists(st.tuples(rows, st.integers(0, 2)), min_size=1, max_size=6), st.data())
def test_bundles_hold_the_pieces_of_their_parts(table, data):
    splits = [cut(place, row) for place, (row, _) in enumerate(table)]
    first = data.draw(st.integers(0, PARTS - 1))
    stop, step = data.draw(st.integers(first + 1, PARTS + 1)), data.draw(st.integers(7, 500))
    held: dict[int, dict[int, bytes]] = {}
    for place, (_, holder) in enumerate(table):
        held.setdefault(holder, {})[place] = bytes(encode(splits[place]))
    bundles = pieces.Bundles([bundle(blobs, first, stop, step) for blobs in held.values()])
    decoded = [decode(bytes(encode(split))) for split in splits]
    for part in range(first, stop):
        assert digest(take(bundles, part)) == digest(take(splits, part))
        assert digest(take(decoded, part)) == digest(take(splits, part))
    with pytest.raises(LookupError):
        take(bundles, stop)


@pytest.mark.parametrize("count", [32, 33])
@pytest.mark.parametrize("size", [63, 64, 2047, 2048])
def test_each_way_of_copying_equal_pieces(count, size):
    splits = [cut(place, [size] * 3) for place in range(2 * count)]
    blobs = [{k: bytes(encode(splits[k])) for k in range(odd, 2 * count, 2)} for odd in (0, 1)]
    bundles = pieces.Bundles([bundle(own, 1, 3) for own in blobs])
    for part in (1, 2):
        assert digest(take(bundles, part)) == digest(take(splits, part))
        assert bundles.spent == (part == 2)


def test_the_index_of_equal_pieces_does_not_grow_with_their_number():
    assert len(encode(cut(0, [1] * 20_000))) < 20_100


@pytest.mark.parametrize(
    ("parts", "bounds"), [([1, 0], [0, 1, 2]), ([-1], [0, 1]), ([0], [0, 3]), ([0, 1], [0, 1])]
)
def test_malformed_pieces_cannot_be_encoded(parts, bounds):
    with pytest.raises(ValueError, match="pieces"):
        encode(Pieces(np.array(parts), np.array(bounds), np.zeros(2, np.uint8)))


def test_a_forged_index_reads_nothing_outside_its_own_value():
    for position, byte in np.ndindex(64, 256):
        blob = bytearray(encode(cut(0, [5, 5, -1, 9])))
        blob[position] = byte
        assert len(bundle({0: bytes(blob)}, 0, 1 << 31)) <= 32 + 2 * 32 + 19
