"""Saving several detached jobs at once floods a worker's link, until it loses its lease, again and again.

One worker, whose link to the scheduler carries RATE bytes a second. COUNT detached jobs of 3 MB each end at
about the same time. The scheduler pulls a piece of each at once. The worker's pongs wait behind them, so it
is called silent, the pulls are given up, and each is asked for again when it next speaks. The backlog
grows until its lease expires. Its values are lost, a bystander's finished future among them, and the jobs
are run again, with the same end (B4, B11). No fault is needed.

--control makes the same bytes in one job.
"""

import contextlib
import json
import os
import socket
import sys
import threading
import time

import dask
from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph

RATE, COUNT, SIZE = int(os.environ.get("RATE", 2_000_000)), int(os.environ.get("COUNT", 40)), 3_000_000


def slow_link(cluster_file):
    listener = socket.create_server(("127.0.0.1", 0))
    about = json.loads(cluster_file.read_text())
    host, port = about["address"].rsplit(":", 1)
    cluster_file.write_text(json.dumps(about | {"address": f"127.0.0.1:{listener.getsockname()[1]}"}))

    def carry(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(RATE // 30):
                time.sleep(len(data) / RATE)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection((host, int(port)))
                for way in ((near, far), (far, near)):
                    threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def measure(gate, number):
    while not os.path.exists(gate):
        time.sleep(0.05)
    return os.urandom(SIZE)


def shows_bug():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.cli("worker-file", "-o", cluster.worker_file)
        slow_link(cluster.worker_file)
        cluster.start_workers(1, "--memory-limit", "3GB", "--slots", "8")
        gate = cluster.work / "gate"
        once = dask.delayed(measure)
        with tidegraph.Client(cluster.file, progress=False) as client:
            bystander = client.submit(os.urandom, 100_000)
            value = bystander.result(30)
            groups = [range(COUNT)] if CONTROL else [[n] for n in range(COUNT)]
            jobs = [client.submit([once(str(gate), n) for n in group], detach=True) for group in groups]
            gate.touch()
            began, allowed = time.monotonic(), 60 + COUNT * SIZE / RATE
            while time.monotonic() < began + allowed and not all(job.done() for job in jobs):
                time.sleep(1)
            done, log = sum(job.done() for job in jobs), cluster.scheduler.log.read_text()
            expired = log.count("its lease expired")
            say(f"after {time.monotonic() - began:.0f} s, {done} of {len(jobs)} jobs are done;", f"{expired} leases expired;", log.count("only on workers"), "unsaved")  # fmt: skip
            try:
                assert client.submit(bytes, bystander).result(20) == value
            except (tidegraph.TidegraphError, TimeoutError) as error:
                say("the bystander's future:", repr(error)[:200])
                return True
        return done < len(jobs) or expired > 0


main(shows_bug)
