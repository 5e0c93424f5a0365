"""While an analyst uploads a large argument over a slow link, her other calls are refused.

Her link carries 4 Mbit/s, and nothing fails. One call has an argument of 12 MB. The next, trivial
call waits behind the 4 MiB that the upload keeps queued, which takes over the 4 s that the client
allows a scheduler to be silent, though acknowledgements arrive all the time. Its future raises
SchedulerUnavailable, and yet it runs.

With ``--control`` the second call is made once the first has finished.
"""

import contextlib
import json
import os
import socket
import sys
import threading
import time

from kit import CONTROL, main
from kit.core import Cluster

import tidegraph

RATE = 500_000


class SlowLink:
    def __init__(self, cluster_file):
        self.carried = 0
        listener = socket.create_server(("127.0.0.1", 0))
        with open(cluster_file) as file:
            about = json.load(file)
        host, port = about["address"].rsplit(":", 1)
        with open(cluster_file, "w") as file:
            json.dump(about | {"address": f"127.0.0.1:{listener.getsockname()[1]}"}, file)
        threading.Thread(target=self._accept, args=(listener, (host, int(port))), daemon=True).start()

    def _accept(self, listener, target):
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection(target)
                for way in ((near, far), (far, near)):
                    threading.Thread(target=self._carry, args=way, daemon=True).start()

    def _carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 15):
                time.sleep(len(data) / RATE)
                sink.sendall(data)
                self.carried += len(data)
            sink.shutdown(socket.SHUT_WR)


def scenario():
    with Cluster() as cluster:
        cluster.add_workers(2)
        SlowLink(user := cluster.user("ada"))
        with tidegraph.Client(user, progress=False) as client:
            large = client.submit(len, os.urandom(12_000_000))
            large.result(60) if CONTROL else time.sleep(2)
            small = client.submit(os.mkdir, marker := f"{cluster.shared}/ran")
            error = small.exception(60)
            print(f"the large call gave {large.result(60)}")
            print(f"the small call {'ran' if os.path.exists(marker) else 'did not run'}, and raised {error!r}")
            return error is not None


main(scenario)
