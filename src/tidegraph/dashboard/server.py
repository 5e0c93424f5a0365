"""HTTP/1.1 on the scheduler's event loop, for requests that have no body.

A connection is a stranger until a request on it carries a good token. A stranger gets one small
answer, and counts against the acceptor's limits of time and number until it has gone.
"""

import asyncio
import logging
import socket
import ssl
import time
from http import HTTPStatus
from typing import Final

import h11

from tidegraph.dashboard.site import Reply, Site
from tidegraph.net.acceptor import Acceptor
from tidegraph.net.auth.credentials import Principal

logger = logging.getLogger(__name__)

_REQUEST_BYTES: Final = 16 << 10
_IDLE_SECONDS: Final = 75.0
# What it takes to wake, decrypt, parse and check a request. Most of that is in the event loop,
# where it cannot be timed, so this was measured from outside.
_RECEIVING_SECONDS: Final = 0.00035
_TLS_HANDSHAKE: Final = b"\x16"
_HEADERS: Final = [
    ("Cache-Control", "no-store"),
    ("Content-Security-Policy", "default-src 'self'; base-uri 'none'; frame-ancestors 'none'"),
    ("Referrer-Policy", "no-referrer"),
    ("X-Content-Type-Options", "nosniff"),
]


class Server:
    def __init__(self, sock: socket.socket, tls: ssl.SSLContext | None, site: Site) -> None:
        self._tls = tls
        self._site = site
        self._visits: set[asyncio.Task[None]] = set()
        self._acceptor = Acceptor(sock, self._admit)

    def close(self) -> None:
        self._acceptor.close()
        for visit in self._visits:
            visit.cancel()

    async def _admit(self, sock: socket.socket) -> None:
        # A plain request to an encrypted port is answered, for the sake of supervisors' probes.
        plain = self._tls is not None and not _begins_tls(sock)
        reader = asyncio.StreamReader(_REQUEST_BYTES)
        protocol = asyncio.StreamReaderProtocol(reader)
        loop = asyncio.get_running_loop()
        transport, _ = await loop.connect_accepted_socket(
            lambda: protocol, sock, ssl=None if plain else self._tls
        )
        connection = _Connection(reader, asyncio.StreamWriter(transport, protocol, reader, loop))
        try:
            request = await connection.request()
            if plain and request.target != b"/healthz":
                connection.send(Reply(HTTPStatus.BAD_REQUEST, b"This port needs https://\n"))
            elif self._bearer(request) is None:
                connection.send(self._site.public(request.target.decode()))
            else:
                visit = asyncio.create_task(self._converse(connection, request))
                self._visits.add(visit)
                visit.add_done_callback(self._visits.discard)
                return
            await connection.finish()
        except BaseException:
            transport.abort()
            raise

    async def _converse(self, connection: "_Connection", request: h11.Request) -> None:
        """The token is checked on every request, so a revocation reaches open pages."""
        try:
            while (principal := self._bearer(request)) is not None:
                reply = await self._site.private(request.target.decode(), principal)
                began = time.thread_time()
                connection.send(reply, keep_open=True)
                self._site.rate_limit.charge(time.thread_time() - began + _RECEIVING_SECONDS)
                async with asyncio.timeout(_IDLE_SECONDS):
                    request = await connection.request()
            connection.send(self._site.public(request.target.decode()))
            async with asyncio.timeout(_IDLE_SECONDS):
                await connection.finish()
        except OSError:
            pass
        except Exception:
            logger.exception("a request to the dashboard failed")
        finally:
            connection.abort()

    def _bearer(self, request: h11.Request) -> Principal | None:
        scheme, _, token = dict(request.headers).get(b"authorization", b"").partition(b" ")
        return self._site.identify(token.decode("latin-1")) if scheme.lower() == b"bearer" else None


def _begins_tls(sock: socket.socket) -> bool:
    try:
        return sock.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT) == _TLS_HANDSHAKE
    except OSError:
        return False


class _Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        self._http = h11.Connection(h11.SERVER, max_incomplete_event_size=_REQUEST_BYTES)

    async def request(self) -> h11.Request:
        """The next GET, once the last reply has left. Anything else is a ``ConnectionError``."""
        if self._http.our_state is h11.DONE:
            await self._writer.drain()
            self._http.start_next_cycle()
        elif self._http.our_state is not h11.IDLE:
            await self.finish()
            raise ConnectionError("it asked to close")
        try:
            while (event := self._http.next_event()) is h11.NEED_DATA:
                self._http.receive_data(await self._reader.read(_REQUEST_BYTES))
            if not isinstance(event, h11.Request):
                raise ConnectionError("it hung up")
            if event.method == b"GET" and isinstance(self._http.next_event(), h11.EndOfMessage):
                return event
            status = HTTPStatus.METHOD_NOT_ALLOWED
        except h11.RemoteProtocolError as error:
            status = HTTPStatus(error.error_status_hint)
        # The error's own text quotes the request, which may hold a token.
        self.send(Reply(status, b""))
        await self.finish()
        raise ConnectionError(status.phrase)

    def send(self, reply: Reply, keep_open: bool = False) -> None:
        if self._writer.is_closing():
            raise ConnectionError("it hung up")
        status = reply.status
        headers = [*_HEADERS, ("Content-Type", reply.kind)]
        headers.append(("Content-Length", str(len(reply.body))))
        if not keep_open:
            headers.append(("Connection", "close"))
        if status is HTTPStatus.UNAUTHORIZED:
            headers.append(("WWW-Authenticate", "Bearer"))
        head = h11.Response(status_code=status, reason=status.phrase, headers=headers)
        events = head, h11.Data(reply.body), h11.EndOfMessage()
        self._writer.write(b"".join(self._http.send(event) or b"" for event in events))

    async def finish(self) -> None:
        self._writer.close()
        await self._writer.wait_closed()

    def abort(self) -> None:
        self._writer.transport.abort()
