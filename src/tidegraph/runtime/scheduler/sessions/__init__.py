"""The scheduler's side of each worker and client. ``context`` is all that a session can reach.

* ``members`` admits them; ``workers`` and ``clients`` turn their messages into stimuli.
* ``outbox`` and ``relay`` send user data on in pieces, and ``queries`` answers questions.
* ``postponing`` and ``disk_wait`` hold orders back: to save a system call, or for the disk.
* ``probe`` looks for proof that a worker has exited.
"""
