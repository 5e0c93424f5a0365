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

## A last frame that never arrives

After [one fault test](late-workers.md) had timed out, we looked at how long each of the others takes. One
that shortens random chunks of the control streams usually took 10 s, but in 150 runs it reached 38, 44, 52
and 70. All had passed. Their logs showed the time going after the answer, while the graph was not released,
and ending by chance.

**It was a hang, which further damage happened to cure.** A gap in a stream was noticed only when a later frame
came, and a client that has sent its last request sends none. Two mechanisms that should have helped did not:

- If part of the frame arrived, the scheduler took the link for slow and spoke each tick. So the client was never
  quiet, and never sent the `Beat` that would have exposed the gap.
- If none of it arrived, in either direction, a `Beat` was answered as if all were well.

Workers could not hang, since pings are numbered frames, although with TLS a shortened record
[can cost one its lease](closing-audit.md#the-fifth-audit). TCP does not lose bytes, so this takes a faulty proxy. But the
failure is over after one frame, and the client would have waited for ever: that breaks promise 4.

Now a `Beat` says how many frames were sent, and the scheduler answers with its own. The dialer also beats when a
tick passes with nothing of its backlog acknowledged. `test_a_last_frame_that_is_cut_short_is_sent_again` hung in
four of its six forms before. The fault test is unchanged, and its longest run of 400 took under 25 s.

That fix was incomplete. The independent audit lost the scheduler's last frame and then shortened the client's next
`Beat`. The scheduler spoke each tick, and the client, with no backlog, never beat again. I had kept "heard
something" as a sign of health, which was the original mistake. Since df89011 only a numbered frame counts.

The alternative was for the scheduler to speak only while bytes keep coming. That leaves the second case, and
would have a sender give up on a link that the scheduler has itself paused.

## Handshakes that are cut short

With one read in 25 shortened, a worker once lost its lease of 15 s: 4 s to notice the silence, and then 3 s for each of four handshakes that never ended.
The first three attempts now wait one tick each, so six begin within the lease. They are skipped once a connection is refused or unanswered, since a
new scheduler may be meeting a thousand workers, and giving up early would only make it meet them again.
