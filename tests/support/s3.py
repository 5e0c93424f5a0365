"""An S3 server on loopback."""

import contextlib
import io
import socket
import subprocess
import sys
import threading
import uuid
from collections.abc import Iterator

import pytest

from tests.support.waiting import eventually


@contextlib.contextmanager
def s3_server() -> Iterator[dict[str, str]]:
    """Gives its storage options."""
    pytest.importorskip("moto")
    pytest.importorskip("s3fs")

    def is_up() -> bool:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return True
        return False

    for _ in range(5):  # another process may take the port first
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        command = [sys.executable, "-m", "moto.server", "-H", "127.0.0.1", "-p", str(port)]
        server = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            eventually(lambda own=server: own.poll() is not None or is_up(), 90)
            if server.poll() is None:
                yield {"key": "any", "secret": "any", "endpoint_url": f"http://127.0.0.1:{port}"}
                return
        finally:
            server.kill()
            server.wait()
    raise RuntimeError("the S3 server does not start")


class Front:
    """A server in this process. Its ``rule`` may delay, change or fail each request."""

    def __init__(self) -> None:
        from moto.server import DomainDispatcherApplication, create_backend_app
        from werkzeug.serving import make_server

        self.rule = lambda request: None  # or a status and a code
        self.answered: list[dict] = []
        self._moto = DomainDispatcherApplication(create_backend_app)
        self._server = make_server("127.0.0.1", 0, self._serve, threaded=True)
        url = f"http://127.0.0.1:{self._server.server_port}"
        self.options = {"key": "any", "secret": "any", "endpoint_url": url}
        self.options["config_kwargs"] = {"retries": {"max_attempts": 0}}
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def close(self) -> None:
        self._server.shutdown()

    def _serve(self, request, start):
        body = request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
        method, query = request["REQUEST_METHOD"], request["QUERY_STRING"]
        request |= {
            "wsgi.input": io.BytesIO(body),
            "changes": method in (("POST",) if "uploadId" in query else ("PUT", "DELETE")),
            "condition": request.get("HTTP_IF_MATCH") or request.get("HTTP_IF_NONE_MATCH"),
        }
        if failure := self.rule(request):
            start(f"{failure[0]} No", [("Content-Type", "application/xml")])
            text = f"<Error><Code>{failure[1]}</Code><Message>No</Message></Error>"
            return [] if method == "HEAD" else [text.encode()]
        answer = list(self._moto(request, start))
        self.answered.append(request | {"wsgi.input": None})
        return answer


class Bucket:
    """A new one. Its contents are read past every cache."""

    def __init__(self, options: dict[str, str]) -> None:
        self.name = uuid.uuid4().hex
        self.url = f"s3://{self.name}"
        self.options = {"storage_options": options}
        self.files().mkdir(self.name)

    def files(self):
        import s3fs

        return s3fs.S3FileSystem(skip_instance_cache=True, **self.options["storage_options"])

    def contents(self) -> dict[str, bytes]:
        files = self.files()
        return {name.partition("/")[2]: files.cat(name) for name in files.find(self.name)}
