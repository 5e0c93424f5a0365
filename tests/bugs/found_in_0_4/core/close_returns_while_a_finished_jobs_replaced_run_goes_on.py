"""`close` returns after a job has succeeded, and that job's replaced run then begins its write.

Promise: from-dask.md, on a run that was replaced: "cancelling, closing and the job's error wait
until its worker answers or is given up". Also P74. This is what is left of J409.

Trigger: default settings. One worker's link to the scheduler stalls for less than a lease, so its
task is started again elsewhere, and the job returns. The script closes its client, and sets the row
itself. --control gives speculate=False.

Cause: the scheduler keeps the stop, but client/finishing.py `before_closing` asks for stops only if
the session has a graph that is open or `unconfirmed`. One whose result was collected is neither.
"""

import json
import socket
import threading
import time

import dask
import kit

import tidegraph


class Link:
    """A proxy that can stall."""

    def __init__(self, target):
        self.is_up, self.target, self.port = threading.Event(), target, kit.free_port()
        self.is_up.set()
        self.server = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                return
            for pair in (near, far), (far, near):
                threading.Thread(target=self.pump, args=pair, daemon=True).start()

    def pump(self, source, sink):
        try:
            while data := source.recv(1 << 16):
                self.is_up.wait()
                sink.sendall(data)
            self.is_up.wait()
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def analyse(version, slow_until, port):
    """It computes, and then sets one row of a database. That is safe to repeat."""
    if time.time() < slow_until:  # on the first machine
        time.sleep(10)
    if port:
        with socket.create_connection(("127.0.0.1", port)) as database:
            database.sendall(version.encode())
            database.recv(1)
    return version, bytes(10_000)


def scenario(cluster):
    writes, server = [], socket.create_server(("127.0.0.1", port := kit.free_port()))

    def serve():
        while True:
            with server.accept()[0] as connection:
                writes.append((connection.recv(100).decode(), time.monotonic()))

    threading.Thread(target=serve, daemon=True).start()
    cluster.start_scheduler("--tls")  # or a proxy is refused
    link, behind = Link(cluster.port), cluster.file.with_name("behind.json")
    cluster.command("worker-file", "-o", behind).check_returncode()
    copy = behind.with_name("copy.json")
    copy.touch(0o600)
    copy.write_text(behind.read_text().replace(f":{cluster.port}", f":{link.port}"))
    cluster.add_workers(1, file=copy)
    client = cluster.client(speculate=not kit.CONTROL)
    client.submit(analyse, "warm", 0, 0).result()
    quick = dask.delayed(analyse)("first", 0, 0)
    job = client.submit(dask.delayed(analyse)(quick[0], time.time() + 1.5, port))
    time.sleep(0.7)
    began = time.monotonic()
    link.is_up.clear()
    threading.Timer(12, link.is_up.set).start()
    cluster.add_workers(1)
    job.result()
    print(f"the job returned at {time.monotonic() - began:.1f} s")
    if time.monotonic() - began > 8 and not kit.CONTROL:
        raise kit.CannotTell("the run was not replaced in time")
    try:
        client.close()
    except tidegraph.StillRunning as error:
        print("close raised", error)
        return True
    print(f"close returned at {time.monotonic() - began:.1f} s")
    analyse("second", 0, port)
    time.sleep(max(0, began + 14 - time.monotonic()))
    print("expected: the row ends as 'second'")
    print("writes:", json.dumps([(what, round(when - began, 1)) for what, when in writes]))
    return writes[-1][0] == "second"


kit.main(scenario)
