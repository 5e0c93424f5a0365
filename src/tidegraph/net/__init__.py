"""Connections between Tidegraph's processes: who may open one, and how messages cross it.

* ``clusterfile``: the file that holds a cluster's address and one principal's credentials.
* ``credentials``, ``tls`` and ``users``: keys, certificates, and issuing and revoking them.
* ``handshake``: the exchange that opens every connection, on every port. It does no I/O.
* ``connections``: listening and dialing with the handshake. ``blocking`` dials without a loop.
* ``frames`` and ``stream``: checked frames, and a numbered stream that outlives its connection.
* ``dialer`` and ``sessions``: the two ends of a stream to the scheduler.
* ``switchboard``, ``trunk`` and ``extensions``: a second process for a large cluster's sockets.
"""
