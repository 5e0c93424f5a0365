"""A fork server for each hash secret in use, so that a script's imports are made once a worker.

Like the usual one, it runs no user code. All that it has of a client's is the secret.
"""

from collections.abc import Collection
from typing import Final

from tidegraph.runtime.executor.journal import clock
from tidegraph.runtime.worker.forking import ForkServer

_KEPT_SECONDS: Final = 10.0  # with no executor, as when its only one has been killed


class SecretServers:
    def __init__(self, preload: bool) -> None:
        self._preload = preload
        self._by_secret: dict[bytes, ForkServer] = {}
        self._used_at: dict[ForkServer, float] = {}
        self._ending: list[ForkServer] = []

    def get(self, secret: bytes, libraries: set[str]) -> ForkServer:
        """For an executor that will probably import these. Raises ``OSError`` if none starts."""
        if (server := self._by_secret.get(secret)) is None:
            server = self._by_secret[secret] = ForkServer(self._preload, secret=secret)
        self._used_at[server] = clock()
        server.anticipate(libraries, at_once=True)
        return server

    @property
    def pids(self) -> list[int]:
        return [x.pid for x in (*self._used_at, *self._ending)]

    def private_bytes(self) -> int:
        return sum(x.private_bytes() for x in self._used_at)

    def tick(self, now: float, with_executors: Collection[ForkServer]) -> None:
        self._ending = [x for x in self._ending if not x.has_ended()]
        for server, used_at in list(self._used_at.items()):
            if server in with_executors:
                self._used_at[server] = now
            elif now - used_at > _KEPT_SECONDS:
                self._end(server)

    def end_one(self, needed: Collection[ForkServer]) -> ForkServer | None:
        spare = (x for x in self._used_at if x not in needed)
        if server := min(spare, key=self._used_at.__getitem__, default=None):
            self._end(server)
        return server

    def close(self) -> None:
        for server in list(self._used_at):
            self._end(server)

    async def wait_closed(self) -> None:
        for server in self._ending:
            await server.wait_closed()

    def _end(self, server: ForkServer) -> None:
        del self._used_at[server], self._by_secret[server.secret]
        self._ending.append(server)
        server.close()
