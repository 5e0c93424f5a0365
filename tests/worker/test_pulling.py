"""A worker asks for more of an argument at once only while its link proves fast."""

import pytest

from tidegraph.protocol.wire import PIECE_BYTES, BlobPiece
from tidegraph.runtime.worker import graphs

PIECES = 100


class Pool:
    def allocate(self, _, size):
        return (room := bytearray(size)), memoryview(room)

    def seal(self, *_):
        pass


def pull(monkeypatch, round_trip, per_piece):
    """The round trips that it takes, and the most pieces that were ever on their way."""
    now, asked, got = [1.0], [], []
    monkeypatch.setattr(graphs, "clock", lambda: now[0])
    blobs = graphs.Blobs(asked.append, Pool(), 1 << 30)
    blobs.get(1, 1, got.append)
    trips = most = 0
    while not got:
        waiting, asked[:] = asked[:], []
        now[0] += round_trip
        trips, most = trips + 1, max(most, len(waiting))
        for x in waiting:
            now[0] += per_piece
            blobs.received(BlobPiece(1, 1, x.offset, PIECES * PIECE_BYTES, bytes(PIECE_BYTES)))
    return trips, most


def test_a_slow_scheduler_costs_few_round_trips(monkeypatch):
    assert pull(monkeypatch, round_trip=1.0, per_piece=0.005)[0] < 12


@pytest.mark.parametrize("per_piece", [0.05, 1.0])
def test_a_slow_link_is_not_filled(monkeypatch, per_piece):
    assert pull(monkeypatch, round_trip=0.01, per_piece=per_piece)[1] == 2
