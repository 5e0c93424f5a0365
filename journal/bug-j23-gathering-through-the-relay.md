# J23: gathering through the relay destroyed data

**Found by:** An independent tester.

**How it showed.** A client that reached only the scheduler gathered 700 futures, and was expelled for not reading its answers. A holder with a slow uplink lost its lease instead.

**Cause.** Each fetch had one piece in flight, but nothing bounded the fetches.

**Fix.** A client has at most eight pieces in flight. A worker sends a large piece only when less than one is unacknowledged, so its pongs are not held up.

**Test.** The script is in `tests/bugs/core/`.

**Cost.** A worker relays at most two pieces in a round trip.
