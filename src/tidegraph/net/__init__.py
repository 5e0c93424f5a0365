"""Connections between Tidegraph's processes: who may open one, and how messages cross it.

* ``auth``: credentials, certificates, the cluster file, and the handshake, which does no I/O.
* ``acceptor`` and ``connections`` listen and dial with the handshake.
* ``stream``: checked frames, and a numbered stream to the scheduler that outlives its connection.
* ``transfer``: fetching values from the workers that hold them.
* ``mux``: the multiplexer, a second process for a large cluster's sockets.
"""
