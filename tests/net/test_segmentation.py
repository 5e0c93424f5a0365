"""Both frame readers give the same frames wherever the network cuts the bytes.

Loopback mostly delivers a write whole, so tests on real sockets seldom split a header.
"""

import random

import pytest

from tidegraph.net.stream.frames import Link, frame_header
from tidegraph.net.transfer.frames import FrameReader, Kind, header

LENGTHS = [0, 1, 7, 40, 300, 16_383, 16_384, 40_000]
READS = [1, 2, 13, 31, 40, 41, 42, 500, 20_000, 100_000]


class TransferReader(FrameReader):
    def __init__(self):
        super().__init__()
        self.frames = []

    @staticmethod
    def encode(number, payload):
        return header(Kind.PIECE, payload, number) + payload

    def feed(self, data):
        while data:
            room = self.get_buffer(-1)
            count = min(len(room), len(data))
            assert count
            room[:count], data = data[:count], data[count:]
            self.buffer_updated(count)

    def frame_received(self, head, payload):
        self.frames.append((head.value, bytes(payload)))

    def fail(self, error):
        raise error


class StreamReader(Link):
    def __init__(self):
        super().__init__(self._note, id)
        self.frames, self.open = [], True

    @staticmethod
    def encode(number, payload):
        return frame_header(number, 0, payload) + payload

    def feed(self, data):
        self.data_received(data)

    def _note(self, first, ack, payloads):
        self.frames += enumerate(map(bytes, payloads), first)


@pytest.mark.parametrize("make", [TransferReader, StreamReader])
def test_frames_survive_any_segmentation(make):
    for seed in range(200):
        rng, reader = random.Random(seed), make()
        lengths = rng.choices(LENGTHS[: rng.choice([5, 8])], k=12)
        frames = list(enumerate(map(rng.randbytes, lengths), 1))
        data = b"".join(reader.encode(*frame) for frame in frames)
        reads, start = [*rng.sample(READS, 2), len(data) // 50], 0
        while start < len(data):
            end = start + rng.choice(reads)
            reader.feed(data[start:end])
            start = end
        assert reader.frames == frames, seed
