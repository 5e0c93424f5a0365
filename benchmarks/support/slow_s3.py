"""A stand-in for S3 on loopback: moto, with a delay before each answer.

It is one Python process, so it answers only a few hundred requests a second.
"""

import logging
import threading
import time
from collections import Counter
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from typing import Any

from benchmarks.support.processes import SPAWN, Child


def storage_options(endpoint: str) -> dict[str, str]:
    return {"key": "any", "secret": "any", "endpoint_url": endpoint}


class SlowS3(Child[Any]):
    def __init__(self, seconds: float) -> None:
        self._asked = SPAWN.Event()
        super().__init__(_serve, seconds, self._asked)
        self.endpoint: str = self.receive()

    def usage(self) -> Counter[str]:
        """Its requests so far, by method, and its processor time in ``"ms"``."""
        self._asked.set()
        return Counter(self.receive())

    def __exit__(self, *_: object) -> None:
        super().__exit__(SystemExit)  # it would serve for ever


def _serve(seconds: float, asked: Event) -> Iterator[Any]:
    from moto.moto_server.werkzeug_app import create_backend_app
    from werkzeug.serving import make_server

    moto, requests = create_backend_app("s3"), Counter[str]()

    def delayed(request: dict[str, Any], start: Any) -> Any:
        requests[request["REQUEST_METHOD"]] += 1
        time.sleep(seconds)
        return moto(request, start)

    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    server = make_server("127.0.0.1", 0, delayed, threaded=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    yield f"http://127.0.0.1:{server.server_port}"
    while asked.wait():
        asked.clear()
        yield {**requests, "ms": round(1000 * time.process_time())}
