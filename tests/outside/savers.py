"""Several users save to the same Zarr stores, while requests are refused and calls interrupted.

    python -m tests.outside.savers --seed 1 --rounds 24
    OLD/bin/python tests/outside/savers.py      # the same load on another release

Each round has a new store, on disk or on a slow mock of S3. Every user appends to it, mends steps
of their own, or saves its fixed fields again, from memory or lazily. Then one who has read it
before reads it, and so does a process with no client. It exits 1 if a confirmed write is not
whole. Ctrl-C reaches only a main thread, so the users are processes of their own, and not
workloads of ``tests.outside``.
"""

import argparse
import contextlib
import http.client
import http.server
import itertools
import json
import os
import random
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import warnings
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FIRST, PLACES = 6, 40  # steps that a store begins with, and places of its fixed fields
PATIENCE = 180.0
# What each writer does in a round, and whether the first is disturbed. The last user only reads.
ROUNDS = [
    ([["fields"], ["fields"], ["fields"]], False),
    ([["fields"], ["mend"], ["append"]], False),
    ([["long"], ["long"], ["mend"]], True),
    ([["any"] * 3] * 3, True),
]


# What a user does. Each call writes its own number.


def steps(labels, value):
    import numpy as np
    import xarray as xr

    values = np.full(len(labels), float(value))
    return xr.Dataset({"v": ("time", values), "w": ("time", values.copy())}, {"time": labels})


def fields(value):
    import numpy as np
    import xarray as xr

    return xr.Dataset({name: ("x", np.full(PLACES, float(value))) for name in "pq"})


def perform(call):
    import xarray as xr

    store, where = call["store"], {"storage_options": call["options"]}
    if call["kind"] == "read":
        data = xr.open_zarr(store, chunks=None, consolidated=False, **where)
        return {name: data[name].values.tolist() for name in data.variables}
    if call["kind"] == "make":
        data = steps(call["labels"], call["number"]).merge(fields(call["number"]))
        sizes = {"v": 4, "w": 4, "p": 1, "q": 1, "time": 1000}
        encoding = {name: {"chunks": size} for name, size in sizes.items()}
        data.to_zarr(store, encoding=encoding, zarr_format=call["format"], **where)
        return None
    data = steps(call["labels"], call["number"]) if call["labels"] else fields(call["number"])
    data = data.assign({name: data[name].chunk() for name in call["lazy"] if name in data})
    how = {"append": {"append_dim": "time"}, "mend": {"region": "auto"}, "fields": {"mode": "a"}}
    data.to_zarr(store, safe_chunks=False, **how[call["kind"]], **where)
    return None


def serve(cluster_file):
    """As a notebook does, it lives on after an error or Ctrl-C."""
    import tidegraph

    def interrupt(*_):
        if busy:
            busy.clear()
            raise KeyboardInterrupt

    busy, answers, sys.stdout = [], sys.stdout, sys.stderr
    signal.signal(signal.SIGINT, interrupt)
    with tidegraph.Client(cluster_file, progress=False):
        for line in sys.stdin:
            try:
                busy.append(True)
                answer = {"got": perform(json.loads(line))}
                busy.clear()
            except BaseException as error:
                busy.clear()
                answer = {"error": repr(error)[:300]}
            print(json.dumps(answer), file=answers, flush=True)


# The judge, which knows only the record.


def cells_of(call):
    if call["kind"] == "read":
        return []
    fixed = itertools.product("pq", range(PLACES)) if call["kind"] in ("make", "fields") else ()
    return [*itertools.product("vw", call["labels"]), *fixed]


def breaches_in(calls, is_calm):
    """Of one store. Its reads came after all its writes had ended."""
    reads = [x for x in calls if x["kind"] == "read"]
    writes = {x["number"]: x for x in calls if x["kind"] != "read"}
    confirmed = [x for x in writes.values() if "error" not in x]
    for call in calls:
        is_mendable = "did not finish" in call.get("error", "") and not is_calm
        if "error" in call and (is_calm or call in reads) and not is_mendable:
            yield "with no fault, a call returns", f"{call['kind']}: {call['error']}"
    for found in (x["got"] for x in reads if "error" not in x):
        places = {"v": found["time"], "w": found["time"], "p": range(PLACES), "q": range(PLACES)}
        held = {(x, at): n for x in places for at, n in zip(places[x], found[x], strict=False)}
        for call in confirmed:
            for cell in cells_of(call):
                last = writes.get(held.get(cell))
                if last is None or cell not in cells_of(last) or last["ended"] < call["began"]:
                    text = f"{call['kind']} {call['number']} finds {held.get(cell)} at {cell}"
                    yield "a confirmed write stays until a later one replaces it", text
                    break
        shown = {held[cell] for cell in itertools.product("pq", range(PLACES))}
        if len(both := shown & {x["number"] for x in confirmed}) > 1:
            yield "calls that write the same chunks take turns", f"the fields hold {both}"


# The lab.


class Front(http.server.BaseHTTPRequestHandler):
    """It delays chunks, most of all one user's, and refuses the next once it is ``armed``."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    inner, armed, busy = 0, [], set()

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length") or 0))
        is_chunk = self.command == "PUT" and self.path.rpartition("/")[2].isdigit()
        self.busy.add(self)
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.inner)) as inner:
            if is_chunk and self.armed and self.armed.pop():
                status, headers, data = 400, [], b"<Error><Code>IncompleteBody</Code></Error>"
            else:
                is_slow = "Credential=slow" in self.headers.get("Authorization", "")
                time.sleep(random.uniform(0.5, 1.5) * is_chunk * (2 if is_slow else 0.05))
                sent = {x: text for x, text in self.headers.items() if x.lower() != "expect"}
                inner.request(self.command, self.path, body, sent)
                answer = inner.getresponse()
                status, headers, data = answer.status, answer.getheaders(), answer.read()
        self.busy.discard(self)
        self.send_response(status)
        kept = {x.title(): text for x, text in headers if x.lower() not in _HOP_HEADERS}
        for header in ({"Content-Length": str(len(data))} | kept).items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(data)

    def log_message(self, *_):
        pass

    do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = relay


_HOP_HEADERS = "connection", "transfer-encoding", "server", "date"


class Lab(contextlib.ExitStack):
    def start(self, folder):
        self.folder, self.numbers, file = folder, itertools.count(1), folder / "private/lab.json"
        (folder / "data").mkdir()
        file.parent.mkdir()
        self.log = self.enter_context((folder / "output").open("w"))
        own = "--cluster-file", file
        self.launch("-m", "tidegraph", "scheduler", *own, "--listen", "127.0.0.1:0", "--lease", 5)
        until(file.exists)
        for _ in range(2):
            self.launch("-m", "tidegraph", "worker", *own, "--slots", 2, "--memory-limit", "2GB")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.users = []
        for name in map("user{}".format, range(4)):
            command = "-m", "tidegraph", "user", "add", name, *own, "-o", file.with_stem(name)
            assert self.launch(*command).wait() == 0
            self.users.append(self.launch(__file__, "--serve", file.with_stem(name), **pipes))
        self.start_bucket()

    def start_bucket(self):
        import s3fs

        with socket.create_server(("127.0.0.1", 0)) as probe:
            Front.inner = probe.getsockname()[1]
        self.launch("-m", "moto.server", "-H", "127.0.0.1", "-p", Front.inner)
        until(lambda: socket.socket().connect_ex(("127.0.0.1", Front.inner)) == 0)
        http.server.ThreadingHTTPServer.request_queue_size = 256
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Front)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        address = f"http://127.0.0.1:{server.server_port}"
        self.fast = {"key": "fast", "secret": "any", "endpoint_url": address}
        self.slow = self.fast | {"key": "slow"}
        s3fs.S3FileSystem(**self.fast).mkdir("bucket")

    def launch(self, *words, **how):
        how = {"stdout": self.log, "stderr": self.log, "start_new_session": True} | how
        process = subprocess.Popen(
            [sys.executable, *map(str, words)], cwd=self.folder / "data", **how
        )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def call(self, user, **call):
        call = {"number": next(self.numbers), "labels": []} | call
        if call["kind"] in ("make", "append"):
            call["labels"] = [1000 * call["number"] + n for n in range(call.pop("count"))]
        call["began"] = time.time()
        print(json.dumps(call), file=user.stdin, flush=True)
        answer = select.select([user.stdout], [], [], PATIENCE)[0] and user.stdout.readline()
        assert answer, f"a user has died, or took over {PATIENCE} s for {call}"
        return call | json.loads(answer) | {"ended": time.time()}

    def play(self, number, chance):
        """One round. Gives its calls, and whether it had no fault."""
        is_remote, (plans, has_faults) = number % 2 == 1, ROUNDS[number // 2 % len(ROUNDS)]
        path = f"{'s3://bucket/' * is_remote}{number}.zarr"

        def ask(user, **call):
            link = self.slow if user is self.users[0] else self.fast
            calls.append(self.call(user, store=path, options=link if is_remote else None, **call))
            return calls[-1]

        def work(user, kinds, chance):
            own = made["labels"]
            time.sleep(0.3 * self.users.index(user) * (is_remote or chance.random() < 0.5) / 2)
            for kind in kinds:
                is_disturbed = user is self.users[0] if kind == "long" else chance.random() < 0.3
                if has_faults and is_disturbed:
                    faults.append(threading.Thread(target=self.disturb, args=(user, is_remote)))
                    faults[-1].start()
                kind = chance.choice(["append", "mend", "fields"]) if kind == "any" else kind
                call = {"kind": kind, "lazy": chance.choice(["", "", "vp", "wq", "vwpq"])}
                if kind in ("append", "long"):
                    call |= {"kind": "append", "count": 200 if kind == "long" else 3}
                call = ask(user, **call, labels=own[-2:] * (kind == "mend"))
                own = call["labels"] if call["kind"] == "append" and "error" not in call else own

        calls, faults, chances = [], [], [random.Random(chance.random()) for _ in plans]
        made = ask(self.users[1], kind="make", count=FIRST, format=chance.choice([2, 3]))
        self.call(self.users[-1], kind="read", store=path, options=self.fast if is_remote else None)
        with ThreadPoolExecutor(len(plans)) as threads:
            list(threads.map(work, self.users, plans, chances))
        for fault in faults:
            fault.join()
        Front.armed.clear()
        until(lambda: not (Front.busy or time.sleep(1) or Front.busy))
        ask(self.users[-1], kind="read")
        with contextlib.chdir(self.folder / "data"):
            calls.append({"kind": "read", "got": perform(calls[-1])})
        return calls, not has_faults

    def disturb(self, user, is_remote):
        if is_remote:  # once it is writing, unless it has nothing slow to write
            deadline = time.monotonic() + 15
            until(lambda: len(Front.busy) > 5 or time.monotonic() > deadline)
        time.sleep(random.uniform(0.05, 0.5))
        if is_remote and random.random() < 0.5:
            Front.armed.append(True)
        else:
            user.send_signal(signal.SIGINT)


def until(condition):
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline, "the lab is not ready"
        time.sleep(0.05)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--rounds", type=int, default=24)
    parser.add_argument("--folder", type=Path, help="a new one, for the record, data and logs")
    parser.add_argument("--serve", help=argparse.SUPPRESS)
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    if options.serve:
        return serve(options.serve)
    folder = Path(options.folder or tempfile.mkdtemp(prefix="savers-")).resolve()
    folder.mkdir(exist_ok=True)
    print(f"The record and the logs are in {folder}", flush=True)
    chance, counts = random.Random(options.seed), Counter()
    with Lab() as lab, (folder / "record").open("w") as record:
        lab.start(folder)
        for number in range(options.rounds):
            calls, is_calm = lab.play(number, chance)
            print(json.dumps({"calls": calls, "is_calm": is_calm}), file=record, flush=True)
            counts.update(f"{x['kind']} {'raised' if 'error' in x else 'returned'}" for x in calls)
            for promise, text in dict(breaches_in(calls, is_calm)).items():
                print(f"Round {number}: {promise}: {text}", flush=True)
                counts[f"BREACH: {promise}"] += 1
    print(*(f"{n:7}  {what}" for what, n in sorted(counts.items())), sep="\n")
    return any(what.startswith("BREACH") for what in counts)


if __name__ == "__main__":
    sys.exit(main())
