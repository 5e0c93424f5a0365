# Waiting for a client that is cut off or asleep

A cut of two minutes, or a laptop's sleep, lost every job and persisted value: a session without a link ended after one lease.
Streams already resume, and a paused client already loses its turn to a waiting rival, so the only new decision is who gets the hour.

| Evidence of an end | Verdict |
|---|---|
| Any close by the other side | No: tunnels, proxies and a system that is going to sleep all close for a living client |
| A watchdog process beside the client | No: it dies with the client's group or container, and costs a process |
| Dial the client, as a worker is probed | No: clients have no port, and are often behind NAT |
| The client sets `SO_LINGER` to 0, so that its death is a reset and an orderly close is somebody else's | Taken. One system call for each link |
| Look for its process, on the scheduler's machine | Taken, and it overrules the reset. It is in the ledger, so it holds across restarts |

libuv reports a reset that arrives together with data as an end of file, so `eof_received` asks for `SO_ERROR`, in the multiplexer too.

A client that gives up, or closes while cut off, would leave a session that ran on for an hour. So its process names such sessions in its next `Open`.

Not told apart: a client killed behind a tunnel or during the scheduler's outage waits the hour, and one whose firewall resets and then blocks it gets a lease.
With `--no-state` a client still gives up after a lease of silence, since that mode promises a prompt error when the scheduler's machine goes.

An independent tester cut a client's link inside a Zarr append and two kinds of netCDF save, with a rival and without (`test_a_cut_in_mid_write_spoils_nothing`). The data was right in all six.
Alone, the call returns. A rival's save wins, and the first call raises `GraphLost`. A rival's append is refused, though the first one's chunks are all there, since only its client removes its record.
