"""A TCP proxy that delays, holds, cuts and damages what passes, steered from a test's thread."""

import asyncio
import contextlib
import threading

from chaos.links import Way, carry
from tidegraph.net.sockets import listen, split_address


class Proxy:
    """``up`` is from whoever dials to ``target``, and ``down`` is the way back."""

    def __init__(self, target: str, address: str = "127.0.0.1:0") -> None:
        self.up, self.down = Way(), Way()
        self.resetting = False  # new connections are accepted and closed at once
        self._target = split_address(target)
        host, port = split_address(address)
        sock = listen(host, [port])
        self.address = f"{host}:{sock.getsockname()[1]}"
        self._writers: set[asyncio.StreamWriter] = set()
        self._loop = asyncio.new_event_loop()
        self._closed = asyncio.Event()
        self._thread = threading.Thread(target=self._run, args=[sock], daemon=True)
        self._thread.start()

    def hold(self) -> None:
        self.up.allowance = self.down.allowance = 0

    def cut(self) -> None:
        """Reset every connection, now and until healed."""
        self.resetting = True
        self._loop.call_soon_threadsafe(self._abort_all)

    def hang_up(self) -> None:
        """Like ``cut``, but each end sees an orderly close, even if it has just sent something."""

        def close_all() -> None:
            for writer in self._writers:
                with contextlib.suppress(OSError):
                    writer.write_eof()
            self._abort_all()

        self.resetting = True
        self._loop.call_soon_threadsafe(close_all)

    def heal(self) -> None:
        self.resetting = False
        self.up.heal()
        self.down.heal()

    def close(self) -> None:
        self.cut()
        self._loop.call_soon_threadsafe(self._closed.set)
        self._thread.join()

    def _run(self, sock) -> None:
        async def serve():
            async with await asyncio.start_server(self._carry, sock=sock):
                await self._closed.wait()

        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(serve())

    def _abort_all(self) -> None:
        for writer in self._writers:
            writer.transport.abort()

    async def _carry(self, near_reader, near) -> None:
        ends = {near}
        with contextlib.suppress(OSError, ExceptionGroup, asyncio.CancelledError):
            far_reader, far = await asyncio.open_connection(*self._target)
            ends.add(far)
            self._writers |= ends
            if not self.resetting:
                async with asyncio.TaskGroup() as pumps:
                    pumps.create_task(_pump(near_reader, far, self.up))
                    pumps.create_task(_pump(far_reader, near, self.down))
        self._writers -= ends
        for writer in ends:
            writer.close()


async def _pump(reader, writer, way: Way) -> None:
    await carry(reader, writer, way, chunk=1 << 16, window=0)
    raise ConnectionResetError  # which ends the other way too
