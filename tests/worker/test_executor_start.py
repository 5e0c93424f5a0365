"""An executor's first moments."""

import os
import socket
import subprocess

from tidegraph.net.spawn import python_command
from tidegraph.runtime.confinement import Policy
from tidegraph.runtime.executor.messages import Start
from tidegraph.runtime.worker.forking import send_order


def test_an_executor_whose_worker_has_already_gone_ends_quietly():
    requests, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    workers_end, executors_end = socket.socketpair()
    workers_end.close()
    reading, writing = os.pipe()
    with requests, executors_end:
        fds = [executors_end.fileno(), reading, reading, writing, writing, executors_end.fileno()]
        send_order(requests, (Start(1, Policy()), []), fds)
    with theirs, open(reading), open(writing, "w"):
        command = python_command("tidegraph.runtime.executor.fork_server", theirs.fileno())
        done = subprocess.run(command, pass_fds=[theirs.fileno()], capture_output=True)
    assert (done.returncode, done.stderr) == (0, b"")
