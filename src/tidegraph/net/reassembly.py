"""Put together a frame that arrives over several reads, joining its parts only once."""

import asyncio


class Reassembler(asyncio.Protocol):
    """A subclass splits each read itself, so a read of whole frames costs no call to this."""

    def __init__(self) -> None:
        self._parts: list[bytes] = []
        self._missing = 0  # bytes to wait for before the parts are worth another look

    def _keep(self, beginning: bytes, missing: int) -> None:
        self._parts, self._missing = [beginning], missing

    def _rejoin(self, data: bytes) -> bytes:
        """What was kept and all that has come since, or nothing while that is still too short."""
        self._parts.append(data)
        self._missing -= len(data)
        if self._missing > 0:
            return b""
        parts, self._parts = self._parts, []
        return b"".join(parts)
