# H88: an absent client keeps its turn after a restart

**Found by:** An independent tester.

**How it showed.** A client was paused inside `to_zarr`, and the scheduler was restarted. Another client's write of that store was still waiting 75 s later, on an idle cluster. Without the restart it went ahead after a lease.

**Cause.** `restart.on_restarted` makes the graph `unattended` until its client rejoins, so it neither finishes nor ends. `TurnQueue.tick` ousts the silent client, but the turn lasts while `is_running`. So it lasts for `--client-wait`, an hour. By the code, so does that of a client on another machine that is killed during the outage.

**Fix.** If another write waits for the turn, and the client has not been back for two leases since the restart, its graph is cancelled.

Letting it go on was rejected. Its user may have cancelled it in the outage and be the next writer, and an append would then be made twice.

**Cost.** A client that was only asleep gets `JobCancelled`.

**Test.** `tests/bugs/client/absent_client_keeps_its_turn_after_a_restart.py`.
