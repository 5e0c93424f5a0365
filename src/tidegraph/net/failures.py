"""Ways in which a connection goes wrong. All are ``OSError``s, like those of the socket below."""


class HandshakeError(ConnectionError):
    """The other end did not complete the handshake."""


class HandshakeTimeout(HandshakeError, TimeoutError):
    """Its kernel took the connection, but the process is frozen or busy."""


class Rejected(HandshakeError):
    """Trying again will not help: the credentials are wrong or the protocol versions differ."""


class ProtocolError(ConnectionError):
    """An authenticated peer sent something that makes no sense."""


class ClusterFileError(OSError):
    """A cluster file is absent, malformed or unfit for its use."""


class FramesLost(ProtocolError):
    """Whole frames went missing on the way, which costs the connection but not the session."""
