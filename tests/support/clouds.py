"""Emulators of GCS and Azure on loopback, each behind a proxy that can hold a request back.

GCS's emulator ignores conditions, so the proxy imitates them. Azurite has its own.
"""

import base64
import contextlib
import http.client
import json
import re
import shutil
import socket
import subprocess
import sys
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, quote

import fsspec
import pytest

from tests.support.waiting import eventually

_KEY = base64.b64encode(b"made up for these tests").decode()


def _command(scheme, port):
    if scheme == "gs":
        pytest.importorskip("gcp_storage_emulator")
        program = Path(sys.executable).with_name("gcp-storage-emulator")
        return [program, "start", "--host=127.0.0.1", f"--port={port}", "--in-memory"]
    pytest.importorskip("adlfs")
    if not (program := shutil.which("azurite-blob")):
        pytest.skip("azurite-blob, from npm's azurite, is not on the path")
    flags = "--inMemoryPersistence", "--disableTelemetry", "--skipApiVersionCheck"
    return [program, "--blobHost=127.0.0.1", f"--blobPort={port}", *flags]


class _Request(BaseHTTPRequestHandler):
    def do_GET(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.query = dict(parse_qsl(self.path.partition("?")[2]))
        status, headers, text = self.server.cloud.answer(self)
        with contextlib.suppress(OSError):
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("transfer-encoding", "connection", "keep-alive"):
                    self.send_header(name, value)
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(text)

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET


class Cloud(contextlib.ExitStack):
    """``before`` is called with each request that makes a change. It may wait."""

    def __init__(self, scheme, folder):
        super().__init__()
        self.scheme, self.has_conditions, self.before = scheme, True, lambda request: None
        self.changes = []  # each one's request, and the status of its answer
        self._lock = threading.Lock()
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self._port = probe.getsockname()[1]
        command, quiet = _command(scheme, self._port), subprocess.DEVNULL
        command = ["env", f"AZURITE_ACCOUNTS=lab:{_KEY}", *command]
        emulator = subprocess.Popen(command, cwd=folder, stdout=quiet, stderr=quiet)
        self.callback(self.enter_context(emulator).kill)
        eventually(self._is_up, 90)
        proxy = ThreadingHTTPServer(("127.0.0.1", 0), _Request)
        proxy.cloud = self
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        self.callback(self.enter_context(proxy).shutdown)
        url = f"http://127.0.0.1:{proxy.server_port}"
        account = f"DefaultEndpointsProtocol=http;AccountName=lab;AccountKey={_KEY}"
        self.options = {"use_listings_cache": False} | {
            "gs": {"token": "anon", "project": "lab", "endpoint_url": url},
            "abfs": {"connection_string": f"{account};BlobEndpoint={url}/lab;"},
        }[scheme]

    def files(self):
        kind = fsspec.get_filesystem_class(self.scheme).__name__
        assert kind != "ExtendedGcsFileSystem", "it would dial Google"
        return fsspec.filesystem(self.scheme, **self.options)

    def new_bucket(self):
        self.has_conditions, self.before = True, lambda request: None
        self.files().mkdir(name := uuid.uuid4().hex)
        self.changes.clear()
        return name

    def _is_up(self):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self._port)):
            return True

    def _ask(self, method, path, body=None, headers=None):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self._port)) as link:
            link.request(method, path, body, dict(headers or ()))
            answer = link.getresponse()
            return answer.status, answer.getheaders(), answer.read()

    def answer(self, request):
        is_change = request.command not in ("GET", "HEAD") and request.query.get("comp") != "block"
        if is_change:
            self.before(request)
        with self._lock:
            answer = 412, [], b"{}"
            if not self._is_refused(request):
                answer = self._ask(request.command, request.path, request.body, request.headers)
        if is_change:
            self.changes.append((request, answer[0]))
        return answer

    def _is_refused(self, request):
        """An upload in several requests is judged only as it begins."""
        wanted = request.query.get("ifGenerationMatch")
        if wanted is None or "upload_id" in request.query or not self.has_conditions:
            return False
        path = request.path.partition("?")[0].removeprefix("/upload")
        if request.command == "POST":
            name = request.query.get("name") or re.search(rb'"name": "(.*?)"', request.body)[1]
            path += "/" + quote(name, safe="")
        status, _, about = self._ask("GET", path)
        return wanted != (json.loads(about)["generation"] if status == 200 else "0")
