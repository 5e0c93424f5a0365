"""An S3 server on loopback."""

import contextlib
import socket
import subprocess
import sys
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
