"""The segments that the worker has handed over for one batch. See ``runtime.worker.handover``."""

import os
from collections.abc import Iterable

from tidegraph.runtime.executor.channel import Channel
from tidegraph.runtime.executor.messages import WantSegment
from tidegraph.values.segments import fill_segment, read_opened, read_segment


class Handed:
    """Segments go by the worker's numbers for them. Anything that fails raises ``OSError``."""

    def __init__(self, channel: Channel, epoch: int) -> None:
        self.descriptors: dict[int, int] = {}
        self._channel = channel
        self._epoch = epoch
        self._filled: set[int] = set()

    def read(self, segment: int, value: int, size: int) -> bytearray | memoryview:
        own = self._descriptor(segment)
        if segment in self._filled:
            # A spare's descriptor shares the worker's lock, and a reader needs one of its own.
            data = read_segment(os.getpid(), own, self._epoch, value, size)
        else:
            data = read_opened(own, self._epoch, value, size)
        if data is None:
            raise OSError("its segment holds something else")
        return data

    def fill(self, spare: int, value: int, size: int, parts: Iterable[bytes | memoryview]) -> None:
        fill_segment(self._descriptor(spare), self._epoch, value, size, parts)
        self._filled.add(spare)

    def close(self) -> None:
        while self.descriptors:
            os.close(self.descriptors.popitem()[1])
        self._filled.clear()

    def _descriptor(self, segment: int) -> int:
        if segment not in self.descriptors:
            self.descriptors |= self._channel.ask(WantSegment(segment))[1]
        if segment not in self.descriptors:
            raise OSError("its segment was not handed over")
        return self.descriptors[segment]
