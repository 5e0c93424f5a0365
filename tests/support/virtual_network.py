"""TCP in memory, on a virtual clock, with faults that a seed decides.

It stands in for the kernel and for the event loop's transports, and for nothing of Tidegraph's:
listeners, handshakes and everything above them run as they do in production, without TLS.
"""

import asyncio
import contextvars
import itertools
import socket
from collections import Counter, deque

from tests.support.virtual_time import VirtualLoop, current

_WINDOW = 256 << 10  # unread bytes past which a writer is asked to pause
_RETRANSMIT, _KEEPALIVE = 0.2, 40.0
_FIN, _RESET = "fin", "reset"
_KERNEL = contextvars.Context()  # which belongs to no process, and so is never frozen

DAMAGE = ("flip", "truncate", "behead", "drop", "repeat", "replay", "delay", "cut")


class Network(VirtualLoop):
    def __init__(self, seed):
        super().__init__(seed)
        self.latency = self.rng.choice([0.0001, 0.002, 0.02])
        self.damage_rate = 0.0  # for each write
        self.blocked = set()  # (from, to): packets between these hosts wait
        self.firewalled = set()  # (from, to): connections are refused
        self.distant = Counter()  # (from, to): seconds that these packets take longer
        self.happened = Counter()
        self.sockets = {}  # the connected ones that are open, by descriptor
        self.ports = {}
        self.numbers = itertools.count(2000)
        self.watchers = {}

    # Faults.

    def connections(self, host, other=None):
        return [s for s in self.sockets.values() if s.host == host and other in (None, s.peer.host)]

    def kill(self, process):
        self.bury(process)
        for sock in [*self.ports.values(), *self.sockets.values()]:
            if sock.process is process:
                sock.destroy()

    def heal(self):
        self.damage_rate = 0.0
        self.blocked.clear()
        self.firewalled.clear()

    # What stands in for sockets.

    def listen(self, host, ports=(0,)):
        port = next(port for port in ports if (host, port) not in self.ports)
        return _Port(self, host, port or next(self.numbers))

    def add_reader(self, fd, callback, *args):
        self.watchers[fd] = lambda: self.watchers.get(fd) and callback(*args)
        if (sock := self.sockets.get(fd)) is not None:
            sock.notify()

    def remove_reader(self, fd):
        return self.watchers.pop(fd, None) is not None

    async def create_connection(self, protocol_factory, host, port):
        process = current.get()
        route = process.host, host
        while route in self.blocked or route[::-1] in self.blocked:
            await asyncio.sleep(1.0)
        await asyncio.sleep(2 * self.latency)
        listener = self.ports.get((host, port))
        if listener is None or route in self.firewalled:
            raise ConnectionRefusedError(f"{host}:{port}")
        near, far = _Socket(self, process), _Socket(self, listener.process)
        near.peer, far.peer = far, near
        listener.arrive(far)
        return await self.connect_accepted_socket(protocol_factory, near)

    async def connect_accepted_socket(self, protocol_factory, sock, ssl=None):
        protocol = protocol_factory()
        transport = _Transport(sock, protocol)
        protocol.connection_made(transport)
        sock.notify()
        return transport, protocol

    async def sock_recv(self, sock, nbytes):
        changed = asyncio.Event()
        self.add_reader(sock.fileno(), changed.set)
        try:
            await changed.wait()
        finally:
            self.remove_reader(sock.fileno())
        if sock.ending is _RESET:
            raise ConnectionResetError
        return bytes(sock.unread[:nbytes])


class _Descriptor:
    def __init__(self, net, process):
        self.net, self.process, self.host = net, process, process.host
        self._fd = next(net.numbers)
        self._copies = 1

    def fileno(self):
        return self._fd if self._copies > 0 else -1

    def dup(self):
        self._copies += 1
        return self

    def close(self):
        self._copies -= 1
        if not self._copies:
            self._closed()

    def destroy(self):
        self._copies = 1
        self.close()

    def setblocking(self, flag):
        pass

    def setsockopt(self, *_):
        pass

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def _wake_watcher(self):
        if (watcher := self.net.watchers.get(self._fd)) is not None:
            watcher()


class _Port(_Descriptor):
    def __init__(self, net, host, port):
        super().__init__(net, current.get())
        self._address, self._queue = (host, port), deque()
        net.ports[self._address] = self

    def getsockname(self):
        return self._address

    def arrive(self, sock):
        self._queue.append(sock)
        self.process.call(self._wake_watcher)

    def accept(self):
        if not self._queue:
            raise BlockingIOError
        return self._queue[0], (self._queue.popleft().peer.host, 0)

    def _closed(self):
        del self.net.ports[self._address]
        while self._queue:
            self._queue.pop().cut()


class _Socket(_Descriptor):
    def __init__(self, net, process):
        super().__init__(net, process)
        self.peer = self.transport = None
        self.ending = None  # how the other end hung up, once that has arrived
        self.unread = bytearray()
        self.silenced = False  # nothing that it sends will ever arrive
        self.doom = None  # the damage that its next write will suffer
        self.writes = self.in_flight = 0
        self._packets = deque()  # (when it arrives, bytes or an ending)
        self._recent = deque(maxlen=3)
        net.sockets[self._fd] = self

    def recv(self, count, flags):
        assert flags & socket.MSG_PEEK
        return bytes(self.unread[:count])

    def getsockname(self):
        return self.host, self._fd

    def getpeername(self):
        return self.peer.getsockname()

    def getsockopt(self, *_):
        """TCP_INFO, which says whether the kernel is retransmitting."""
        route = self.host, self.peer.host
        stuck = self.silenced or route in self.net.blocked or route[::-1] in self.net.blocked
        return bytes([1, 0, stuck])

    def cut(self):
        """Reset both ends, as a firewall does. What is on its way is lost."""
        for sock in (self, self.peer):
            sock._packets.clear()
            sock.in_flight, sock.silenced = 0, True
            sock.ending = sock.ending or _RESET
            sock.notify()

    def silence(self, both_ways=True):
        """Lose every packet, until keepalives give the connection up."""
        self.silenced = True
        self.peer.silenced |= both_ways
        self.net.call_later(_KEEPALIVE, self.cut, context=_KERNEL)

    def notify(self):
        if self.unread or self.ending:
            self.process.call(self._readable)

    def send(self, data):
        net, rng = self.net, self.net.rng
        damage, self.doom, delay = self.doom, None, 0.0
        if rng.random() < net.damage_rate:
            damage = rng.choice(DAMAGE)
        at = int(rng.random() * min(len(data), rng.choice([40, len(data)])))
        whole = data
        match damage:
            case "flip":
                data = data[:at] + bytes([data[at] ^ 1 << rng.randrange(8)]) + data[at + 1 :]
            case "truncate":
                data = data[:at]
            case "behead":
                data = data[at:]
            case "drop":
                data = b""
            case "repeat":
                data += data
            case "replay":
                data = b"".join([*self._recent, data])
            case "delay":
                delay = rng.uniform(0.05, 2.0)
        net.happened[damage] += 1
        self.writes += 1
        self._recent.append(whole)
        if rng.random() < 0.1:  # it arrives in two reads
            self._put(data[:at], delay)
            data, delay = data[at:], delay + 0.001
        self._put(data, delay)
        if damage == "cut":
            net.call_later(net.latency * rng.random() * 2, self.cut, context=_KERNEL)

    def _put(self, packet, delay=0.0):
        if packet and not self.silenced:
            self.in_flight += len(packet)
            delay += self.net.distant[self.host, self.peer.host]
            due = self.net.time() + self.net.latency + delay
            self._packets.append((due, packet))
            if len(self._packets) == 1:
                self.net.call_at(due, self._carry, context=_KERNEL)

    def _carry(self):
        net, peer, packets = self.net, self.peer, self._packets
        if (self.host, peer.host) in net.blocked:
            net.call_later(_RETRANSMIT, self._carry, context=_KERNEL)
            return
        while packets and packets[0][0] <= net.time() + 1e-6:
            _, packet = packets.popleft()
            self.in_flight -= len(packet)
            if isinstance(packet, str):
                peer.ending = peer.ending or packet
            elif peer.fileno() < 0:
                peer._put(_RESET)
            else:
                peer.unread += packet
        peer.notify()
        if packets:
            net.call_at(packets[0][0], self._carry, context=_KERNEL)

    def _readable(self):
        if self.transport is not None:
            self.transport.read()
        elif self.unread or self.ending:
            self._wake_watcher()

    def _closed(self):
        del self.net.sockets[self._fd]
        self._put(_RESET if self.unread else _FIN)
        self.unread.clear()


class _Transport(asyncio.Transport):
    def __init__(self, sock, protocol):
        super().__init__({"socket": sock})
        self._sock, self._protocol = sock, protocol
        self._reading, self._writing, self._closing = True, True, False
        sock.transport = self

    def set_protocol(self, protocol):
        self._protocol = protocol

    def is_closing(self):
        return self._closing

    def pause_reading(self):
        self._reading = False

    def resume_reading(self):
        self._reading = True
        self._sock.notify()

    def set_write_buffer_limits(self, high):
        """What is written goes straight to the network."""

    def get_write_buffer_size(self):
        return 0

    def write(self, data):
        if self._closing:
            raise RuntimeError("the transport is closed")  # as uvloop does
        self._sock.send(bytes(data))
        if self._writing and self._unread_by_peer() > _WINDOW:
            self._writing = False
            self._protocol.pause_writing()

    def close(self):
        if not self._closing:
            self._closing, self._sock.transport = True, None
            self._sock.close()
            self._sock.process.call(self._protocol.connection_lost, None)

    abort = close

    def read(self):
        sock, protocol = self._sock, self._protocol
        if not self._reading:
            return
        if not sock.unread:
            if sock.ending:
                self.close()
            return
        if isinstance(protocol, asyncio.BufferedProtocol):
            room = protocol.get_buffer(-1)
            count = min(len(room), len(sock.unread))
            room[:count] = sock.unread[:count]
            del sock.unread[:count], room
            protocol.buffer_updated(count)
        else:
            data = bytes(sock.unread[:_WINDOW])
            del sock.unread[:_WINDOW]
            protocol.data_received(data)
        sock.notify()
        if (writer := sock.peer.transport) is not None and not writer._writing:
            sock.peer.process.call(writer._resume_if_room)

    def _unread_by_peer(self):
        return self._sock.in_flight + len(self._sock.peer.unread)

    def _resume_if_room(self):
        if not (self._writing or self._closing) and self._unread_by_peer() <= _WINDOW // 4:
            self._writing = True
            self._protocol.resume_writing()
