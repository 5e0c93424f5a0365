"""The scheduler's end of streams: beginning, resuming and ending sessions."""

import abc
import asyncio
import logging
from collections import deque
from collections.abc import Callable

from tidegraph.net.auth import handshake
from tidegraph.net.auth.credentials import Principal, Role
from tidegraph.net.failures import FramesLost, ProtocolError, Rejected
from tidegraph.net.stream.frames import Link, OnFrames, Payload
from tidegraph.net.stream.reliable import Beat, End, Open, Stream, decode_signal, send_signal
from tidegraph.protocol.wire import Mark, Welcome

logger = logging.getLogger(__name__)

_LINGER = 1.0
_BULK_READ = 16 << 10
_BULK_PER_TURN = 1 << 20
_RESUMES_PER_TURN = 4
_BYTES_PER_COST = 1024  # a read that leaves the core less to do than this is mere data
_REMEMBERED_ENDS = 4096


class Session(abc.ABC):
    """One worker's incarnation or one client's visit."""

    def __init__(self, principal: Principal, welcome: Welcome) -> None:
        self.principal = principal
        self.welcome = welcome
        self.stream = Stream(takes_long=principal.role is not Role.ANALYST)
        self.over = False
        self.on_end: Callable[[str], None] = lambda reason: None
        self.restored = False  # it began in an earlier epoch
        self.was_reset = False  # its last link, by the other end
        self.wants_room = False  # set it to hear of the next acknowledgement

    @abc.abstractmethod
    def received(self, payloads: list[Payload]) -> None:
        """Handle the next frames, or raise ``ProtocolError`` to end the session."""

    @abc.abstractmethod
    def link_changed(self, up: bool) -> None: ...

    @abc.abstractmethod
    def room_made(self) -> None:
        """The backlog may have shrunk."""

    @abc.abstractmethod
    def ended(self, reason: str) -> None:
        """Called once, whichever side ended it."""

    def end(self, reason: str) -> None:
        """End the session and tell the other side why, now or when it dials again."""
        if self.over:
            return
        self.over = True
        if (link := self.stream.link) is not None:
            self.stream.signal(End(reason))
            link.close(_LINGER)
        self.stream = Stream()
        self.on_end(reason)
        self.ended(reason)

    def attach(self, link: Link, ack: int) -> None:
        if (old := self.stream.link) is not None:
            old.close()
            self._on_lost(old)
        send_signal(link, self.welcome, self.stream.received)
        self.stream.resume(link, ack)
        link.on_frames, link.on_lost = self._on_frames, self._on_lost

    def _on_frames(self, number: int, ack: int, payloads: list[Payload]) -> None:
        # The checksum was right, so nonsense here would only be sent again on a new link.
        try:
            if fresh := self.stream.arrived(number, ack, payloads):
                self.received(fresh)
            elif not number and payloads[0]:
                self._on_signal(payloads[0])
        except FramesLost:
            raise  # a new link will bring them
        except ProtocolError as error:
            self.end(f"it broke the protocol: {error}")
        except Exception as error:
            # Part of the frame is lost, so the stream can no longer keep its promise.
            logger.exception("a frame could not be handled")
            self.end(f"the scheduler could not handle its message: {error!r}")
        if self.wants_room and not self.over:
            self.wants_room = False
            self.room_made()

    def _on_signal(self, payload: Payload) -> None:
        match decode_signal(payload):
            case Beat() as beat:
                self.stream.check(beat)
                self.stream.beat()
            case End(reason):
                self.end(f"it left: {reason[:200]}")
            case Open():
                pass  # the link's first frame again, which is as harmless as any other repeat
            case signal:
                raise ProtocolError(f"{type(signal).__name__} in the middle of a session")

    def _on_lost(self, link: Link) -> None:
        self.stream.link, self.was_reset = None, link.was_reset
        self.link_changed(False)


class Sessions:
    """Matches authenticated connections with sessions. ``begin`` may raise ``Rejected``."""

    def __init__(self, epoch: int, begin: Callable[[Principal, Open], Session]) -> None:
        self.pacer = Pacer()
        self.witnessed: Callable[[Mark | None], bool] = lambda mark: False
        self._closed = False
        self._epoch = epoch
        self._begin = begin
        self._live: dict[bytes, Session] = {}
        self._reasons: dict[bytes, str] = {}  # why the latest sessions ended

    def greet(self, principal: Principal) -> Link:
        """The protocol for a connection that has just been authenticated."""

        def on_first_frame(number: int, ack: int, payloads: list[Payload]) -> None:
            request = decode_signal(payloads[0])
            if number or not isinstance(request, Open) or len(request.token) != 16:
                raise ProtocolError("a connection must begin by naming its session")
            timer.cancel()
            self._open(link, principal, request, ack)

        link = _PacedLink(self.pacer, on_first_frame, lambda _: timer.cancel())
        timer: asyncio.TimerHandle = asyncio.get_running_loop().call_later(
            handshake.TIMEOUT, link.close
        )
        return link

    def reassure(self) -> None:
        """Speak to those whose frames are arriving or unread, lest they take the link for dead."""
        for session in self._live.values():
            if (link := session.stream.link) is not None:
                if link.is_held or (link.heard and link.mid_frame):
                    session.stream.acknowledge()
                link.heard = False

    def restore(self, token: bytes, session: Session) -> None:
        """Expect the other end of a session from an earlier epoch, on a new stream."""
        session.restored = True
        self._keep(token, session)

    def end_all(self, reason: str) -> None:
        for session in list(self._live.values()):
            session.end(reason)

    def hang_up(self) -> None:
        """Tell nobody anything more, so that all of them look for a successor."""
        self._closed = True
        for session in self._live.values():
            if (link := session.stream.link) is not None:
                session.stream.link = None
                link.close(_LINGER)

    def _open(self, link: Link, principal: Principal, request: Open, ack: int) -> None:
        for token in () if self._closed else request.forsaken:
            if (former := self._live.get(token)) and former.principal == principal:
                former.end("it left while it was cut off")
        token = request.token
        session = self._live.get(token)
        knows_more = self.witnessed(request.mark)
        if knows_more and session and session.restored and request.epoch != self._epoch:
            session.end("the scheduler has been restarted from an old copy of its state")
            session = None
        if self._closed:
            link.close()
        elif session is not None and session.principal == principal:
            if session.restored and not request.epoch:
                session.end("it was never welcomed")
                _turn_away(link, End("the scheduler has restarted"))
                return
            session.attach(link, ack if request.epoch == self._epoch else 0)
            session.link_changed(True)
        elif request.epoch not in (0, self._epoch):
            _turn_away(link, End("the scheduler has restarted"))
        elif request.epoch or session is not None:
            _turn_away(link, End(self._reasons.get(token, "the session has ended")))
        else:
            try:
                session = self._begin(principal, request)
            except Rejected as refusal:
                _turn_away(link, End(str(refusal), final=True))
            else:
                self._keep(token, session)
                session.attach(link, 0)

    def _keep(self, token: bytes, session: Session) -> None:
        self._live[token] = session
        session.on_end = lambda reason: self._forget(token, reason)

    def _forget(self, token: bytes, reason: str) -> None:
        del self._live[token]
        self._reasons[token] = reason
        if len(self._reasons) > _REMEMBERED_ENDS:
            del self._reasons[next(iter(self._reasons))]


def _turn_away(link: Link, end: End) -> None:
    send_signal(link, end)
    link.close(_LINGER)


class Pacer:
    """Limits the bulk data that one turn of the event loop reads, and shares it out in rotation.

    Left alone, the loop reads megabytes from every busy socket before it runs anything else.
    Small reads are never held back, so control messages overtake other connections' uploads.

    So a busy core may be behind for hours, and no link may wait for that to end. Data that gives
    the core nothing to do is read regardless. A few of the other links are resumed each time that
    the core has got through its backlog, however much has come since.
    """

    def __init__(self) -> None:
        self.behind: Callable[[], bool] = lambda: False
        self.backlog: Callable[[], int] = lambda: 0  # of the core's work
        self.in_turn: Callable[[Callable[[], None]], None] = lambda _: None  # after that backlog
        self.pieces = 0  # large reads that gave the core nothing to do
        self._spent = 0
        self._paused: deque[Link] = deque()  # until the core has caught up
        self._owed: deque[Link] = deque()  # until a later turn
        self._turn_due = self._in_line = False
        self._loop = asyncio.get_running_loop()

    def held(self) -> set[Link]:
        return {*self._paused, *self._owed}

    def spend(self, link: Link, size: int, cost: int) -> None:
        self._spent += size
        is_work = cost * _BYTES_PER_COST > size
        self.pieces += not is_work
        if self._spent >= _BULK_PER_TURN or (is_work and self.behind()):
            link.hold()
            (self._paused if is_work else self._owed).append(link)
        if not self._turn_due:
            self._turn_due = True
            self._loop.call_soon(self._turn)

    def _turn(self) -> None:
        self._spent = 0
        if not self.behind():
            _release_some(self._paused)
        elif self._paused and not self._in_line:
            self._in_line = True
            self.in_turn(self._come_round)
        _release_some(self._owed)
        self._turn_due = bool(self._paused or self._owed)
        if self._turn_due:
            self._loop.call_soon(self._turn)

    def _come_round(self) -> None:
        self._in_line = False
        _release_some(self._paused)


def _release_some(links: deque[Link]) -> None:
    for _ in range(min(len(links), _RESUMES_PER_TURN)):
        links.popleft().release()


class _PacedLink(Link):
    def __init__(
        self,
        pacer: Pacer,
        on_frames: OnFrames,
        on_lost: Callable[[Link], None],
    ) -> None:
        super().__init__(on_frames, on_lost)
        self._pacer = pacer

    def data_received(self, data: bytes) -> None:
        if len(data) < _BULK_READ:
            Link.data_received(self, data)
            return
        before = self._pacer.backlog()
        Link.data_received(self, data)
        self._pacer.spend(self, len(data), self._pacer.backlog() - before)
