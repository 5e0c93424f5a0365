"""What is at each path, and who may have it.

The page itself holds no data, so anyone may load it. It is given a token in the fragment of its
link, which browsers never send, and passes that on in a header. With no cookie, another site's
page can borrow nothing from a visitor.
"""

import asyncio
from http import HTTPStatus
from importlib import resources
from typing import Final, NamedTuple
from urllib.parse import parse_qsl

import msgspec

from tidegraph.dashboard import lookup, metrics
from tidegraph.dashboard.history import History
from tidegraph.dashboard.overview import Overview
from tidegraph.dashboard.rate_limit import RateLimit
from tidegraph.net.auth.credentials import Principal, bearer_of
from tidegraph.protocol.demand import Gauge
from tidegraph.runtime.scheduler.driver import Driver
from tidegraph.runtime.scheduler.jobs.archive import Unavailable

_SEARCH_SECONDS: Final = 30.0
_LISTED_JOBS: Final = 100
_LISTED_DAYS: Final = 14
_JSON: Final = "application/json"
_FILES: Final = {
    "/": ("index.html", "text/html; charset=utf-8"),
    "/style.css": ("style.css", "text/css; charset=utf-8"),
    "/page.js": ("page.js", "text/javascript; charset=utf-8"),
    "/panels.js": ("panels.js", "text/javascript; charset=utf-8"),
    "/job.js": ("job.js", "text/javascript; charset=utf-8"),
    "/charts.js": ("charts.js", "text/javascript; charset=utf-8"),
    "/elements.js": ("elements.js", "text/javascript; charset=utf-8"),
    "/icon.svg": ("icon.svg", "image/svg+xml"),
}


class Reply(NamedTuple):
    status: HTTPStatus
    body: bytes
    kind: str = "text/plain; charset=utf-8"


class Site:
    def __init__(self, driver: Driver, history: History) -> None:
        self.rate_limit = RateLimit()
        self._driver = driver
        self._overview = Overview(driver, history)
        self._gauge = Gauge()
        folder = resources.files(__package__) / "static"
        self._public = {
            path: Reply(HTTPStatus.OK, (folder / name).read_bytes(), kind)
            for path, (name, kind) in _FILES.items()
        }
        self._public["/healthz"] = Reply(HTTPStatus.OK, b"ok\n")  # the event loop is turning

    def identify(self, token: str) -> Principal | None:
        return bearer_of(token, self._driver.members.key_of)

    def public(self, target: str) -> Reply:
        return self._public.get(target.partition("?")[0]) or Reply(
            HTTPStatus.UNAUTHORIZED, b"This needs a token, which `tidegraph dashboard` prints.\n"
        )

    async def private(self, target: str, principal: Principal) -> Reply:
        path, _, query = target.partition("?")
        if path == "/api/task":
            return await self._task(dict(parse_qsl(query)), principal)
        if path in ("/api/job", "/api/profile", "/api/history"):
            return await self._jobs(path, dict(parse_qsl(query)).get("job", ""), principal)
        async with self.rate_limit.turn():
            if path == "/api/overview":
                return Reply(HTTPStatus.OK, self._overview.seen_by(principal), _JSON)
            if path == "/metrics":
                report = self._driver.status()
                wanted = self._gauge.read(report.cluster.now, report.cluster)
                text = metrics.render(report, wanted, self.rate_limit.spent)
                return Reply(HTTPStatus.OK, text, metrics.CONTENT_TYPE)
            return self._public.get(path) or Reply(HTTPStatus.NOT_FOUND, b"No such page.\n")

    async def _jobs(self, path: str, job: str, principal: Principal) -> Reply:
        jobs = self._driver.jobs
        document: object
        try:
            if path == "/api/history":
                document = await jobs.history(principal, _LISTED_JOBS, _LISTED_DAYS)
            else:
                if path == "/api/profile":
                    jobs.profile(principal, job)
                document = await jobs.report(principal, job, self.rate_limit.turn)
        except Unavailable as reason:
            return Reply(HTTPStatus.NOT_FOUND, str(reason).encode())
        async with self.rate_limit.turn():
            return Reply(HTTPStatus.OK, msgspec.json.encode(document), _JSON)

    async def _task(self, query: dict[str, str], principal: Principal) -> Reply:
        key, job = query.get("key", "").strip(), query.get("job", "")
        try:
            async with asyncio.timeout(_SEARCH_SECONDS):
                found = await lookup.explain(self._driver, self.rate_limit, principal, key, job)
        except TimeoutError:
            advice = b"There are too many tasks to search them all. Click the job, and ask again."
            return Reply(HTTPStatus.SERVICE_UNAVAILABLE, advice)
        except lookup.NotFound as reason:
            return Reply(HTTPStatus.NOT_FOUND, str(reason).encode())
        return Reply(HTTPStatus.OK, msgspec.json.encode(found), _JSON)
