"""Look for proof that a worker's process has gone, which saves waiting out its lease."""

import asyncio

from tidegraph.net.connections import dial
from tidegraph.net.handshake import Identity, Ticket
from tidegraph.net.sockets import split_address

_TIMEOUT = 3.0
_PAUSES = (0.001, 0.005, 0.025, 0.125, 0.5, 0.0)


class _Caller(asyncio.Protocol):
    """Learns who answers, and hangs up."""

    def __init__(self, identity: Identity) -> None:
        self.identity = identity

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport.close()


async def refuses(address: str) -> bool:
    """Whether connections to this address are refused, as some firewalls do for a living worker."""
    connect = asyncio.get_running_loop().create_connection
    try:
        async with asyncio.timeout(_TIMEOUT):
            transport, _ = await connect(asyncio.Protocol, *split_address(address))
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    transport.abort()
    return False


async def has_exited(address: str, ticket: Ticket, worker: Identity) -> bool:
    """True if nothing listens at its address, or a later incarnation does. Silence is no proof."""
    for pause in _PAUSES:
        try:
            caller = await dial(address, ticket, _Caller, timeout=_TIMEOUT)
        except ConnectionRefusedError:
            return True
        except TimeoutError:
            return False
        except OSError:
            # A dying process closes its sockets one by one, and we may have caught it between two.
            await asyncio.sleep(pause)
        else:
            return caller.identity > worker
    return False
