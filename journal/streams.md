# Streams that outlive connections

A link that drops for less than a lease must lose nothing, and a scheduler that is frozen for a
minute must lose nobody. From a worker, both look like silence. The choices here were made by
reasoning and are checked by `tests/net` and `tests/scheduler`; their cost is measured in
`scheduler-process.md`.

**Dial again without hanging up.** Closing a silent link is the usual answer, and would have a frozen
scheduler wake to 800 broken links, 800 probes, and no worker whose data it trusts. So after four
quiet fifteenths of a lease the dialer opens a second connection and keeps the first. Whichever
speaks first wins. After a 60 s freeze, the test sees no link change at all.

**Only keepalives, no `TCP_USER_TIMEOUT`.** That option also fires when a living peer does not read,
which is exactly what a frozen scheduler and a client that holds the GIL do.

**A slow link is not a dead one.** If one frame takes longer than the dialer's patience, dialing again
restarts it, for ever. So the scheduler speaks each tick to whoever is in the middle of a frame.

**Damage costs a connection, nonsense a session.** A frame with a wrong checksum is sent again on the
next connection. One that is intact but makes no sense would be too, endlessly, so it ends the
session. So does an exception while handling one: the rest of that frame is gone, and carrying on
would break "exactly once" in silence.

**The dialer names the session.** If the scheduler did, a lost welcome would leave behind a worker that
never existed, holding tasks until its lease ran out.

**The handshake runs inside TLS.** Authenticating first would keep strangers away from the TLS stack.
But someone in the middle could pass the proofs along and then start TLS as the client.
