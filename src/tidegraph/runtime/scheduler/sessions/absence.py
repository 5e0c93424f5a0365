"""How long a client with no link is waited for.

One that has ended gets a lease, and one that may be cut off or asleep gets ``client_wait``. On the
scheduler's machine, its process shows which it is. Elsewhere its last link does: a client has its
kernel reset the connection if it dies, whereas a cut is silent and a tunnel hangs up in good order.
A living client whose link is reset has the lease in which to dial again. A command, which
only asks questions, names no process and is not waited for.
"""

from tidegraph.net import processes
from tidegraph.protocol.wire import Welcome


def reason_to_end(seconds: float, welcome: Welcome, process: str, *, was_reset: bool) -> str:
    """Empty while a client that has been absent for so long may yet return."""
    if seconds <= welcome.lease:
        return ""
    if has_ended := processes.has_ended(process):
        return "its process has ended"
    if seconds > welcome.client_wait or not process or (was_reset and has_ended is None):
        return "its connection broke, and it did not come back in time"
    return ""
