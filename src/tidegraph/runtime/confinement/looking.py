"""Run a program that may read one executor's memory: ``python -c 'main()' PID PROGRAM ...``.

It parses what a task controls, so it must have no more power than the task. Landlock would forbid
its reading, so it is shut in by other means. It has the executor's view of the files, read-only,
with no other process in ``/proc``, and a filter refuses the calls that reach any.
"""

import os
import sys

from tidegraph.runtime.confinement import mounts, privileges


def main() -> None:
    pid, command = int(sys.argv[1]), sys.argv[2:]
    try:
        users, space, root = (os.open(f"/proc/{pid}/{part}", os.O_RDONLY) for part in mounts.PARTS)
        if not privileges.are_dropped(os.open(f"/proc/{pid}", os.O_RDONLY)):
            raise OSError("its executor is still starting")
        if mounts.is_ours(space, "mnt"):
            raise OSError("its executor has ended")
        mounts.join(users, space, root)
        mounts.narrow_to(pid)
        privileges.drop(keep_tracing=True)
        privileges.filter_calls()
        privileges.filter_reach(pid)
        os.execve(command[0], command, {})
    except OSError as error:
        sys.exit(f"it cannot be confined: {error}")
