"""A real cluster with an HTTP port and two analysts, started as an operator would start it."""

import http.client
import json
import ssl
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlencode, urlsplit

from tests.support.shell import Shell
from tests.support.waiting import eventually
from tidegraph import Client
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.credentials import http_token
from tidegraph.net.auth.users import add_user

HOSTILE = "<img src=x onerror=\"document.title='owned'\">\\\n"


class Response(NamedTuple):
    status: int
    text: str


class Watched(Shell):
    def open(self, *options: object, http: str = "127.0.0.1:0", workers: int = 2) -> None:
        self.scheduler = self.start("scheduler", "--http", http, *options)
        eventually(self.cluster_file.exists)
        if workers:
            self.start("worker", "--count", workers, "--slots", 2, "--machine", "<b>node</b>")
        self.refresh(workers)
        self.add_user("ada")
        self.add_user("eve")

    def refresh(self, workers: int) -> None:
        scheduler = self.await_workers(workers)["scheduler"]
        self.url: str = scheduler["dashboard"]
        self.certificate: str = scheduler["dashboard_certificate"]
        self.port = urlsplit(self.url).port

    def add_user(self, name: str) -> None:
        add_user(self.cluster_file, name).write(self.file(name))

    def file(self, who: str) -> Path:
        return self.folder / f"{who}.json"

    def client(self, who: str = "cluster", **options: Any) -> Client:
        return Client(self.file(who), **options)

    def token(self, who: str = "cluster") -> str:
        credential = ClusterFile.read(self.file(who)).credential
        return http_token(credential.principal, credential.key)

    def connect(self) -> http.client.HTTPConnection:
        if not self.certificate:
            return http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
        context = ssl.create_default_context(cadata=self.certificate)
        return http.client.HTTPSConnection("127.0.0.1", self.port, timeout=60, context=context)

    def get(self, path: str, token: str | None = None, **query: str) -> Response:
        connection = self.connect()
        try:
            return fetch(connection, f"{path}?{urlencode(query)}" if query else path, token)
        finally:
            connection.close()

    def json(self, path: str, who: str = "cluster", **query: str) -> Any:
        response = self.get(path, self.token(who), **query)
        assert response.status == 200, response
        return json.loads(response.text)


def fetch(connection: http.client.HTTPConnection, path: str, token: str | None = None) -> Response:
    connection.request("GET", path, headers={"Authorization": f"Bearer {token}"} if token else {})
    response = connection.getresponse()
    return Response(response.status, response.read().decode())
