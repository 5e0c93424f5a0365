"""The scheduler's HTTP port: the dashboard, ``/metrics`` and ``/healthz``. It can only look.

* ``server`` speaks HTTP, and ``site`` says who may have which page.
* ``overview`` is what the page polls for, with rates from ``history``. A job's page and the
  list of past jobs come from the scheduler's ``jobs``.
* ``lookup`` finds a task by its key, and ``metrics`` is for Prometheus.
* ``rate_limit`` bounds the share of the scheduler's event loop that all of these may take.
* ``static/`` is the page, served as it is written.
"""

import asyncio
import contextlib
import logging
import socket
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from tidegraph.dashboard.history import History
from tidegraph.dashboard.server import Server
from tidegraph.dashboard.site import Site
from tidegraph.net.auth.clusterfile import private_folder, write_private
from tidegraph.net.auth.tls import Certificate, generate_certificate, listening_context
from tidegraph.net.sockets import is_loopback, is_wildcard, join_address, listen, split_address
from tidegraph.runtime.scheduler.driver import Driver

logger = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def serving(driver: Driver, address: str) -> AsyncIterator[None]:
    """Serve at ``HOST:PORT``. Like the other ports, it is encrypted unless it is on loopback."""
    config = driver.config
    host, port = split_address(address)
    with listen(host, [port]) as sock:
        bound, port = sock.getsockname()[:2]
        if is_wildcard(bound):
            host = config.advertise or socket.gethostname()
        tls = None
        if config.tls or (config.tls is None and not is_loopback(bound)):
            certificate = _certificate(config.cluster_file, host)
            driver.dashboard_certificate, tls = certificate.pem, listening_context(certificate)
        driver.dashboard = f"{'https' if tls else 'http'}://{join_address(host, port)}/"
        logger.info("dashboard at %s; `tidegraph dashboard` prints your link", driver.dashboard)

        history = History(driver.core)
        recording = asyncio.create_task(history.record())
        try:
            with contextlib.closing(Server(sock, tls, Site(driver, history))):
                yield
        finally:
            recording.cancel()


def _certificate(cluster_file: Path, host: str) -> Certificate:
    """The same one after a restart, so that browsers and Prometheus go on trusting it."""
    path = private_folder(cluster_file) / "https"
    by_host: dict[str, Certificate] = {}
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        by_host = msgspec.json.decode(path.read_bytes(), type=dict[str, Certificate])
    if host not in by_host:
        hosts = list(dict.fromkeys([host, "localhost", "127.0.0.1"]))
        by_host[host] = generate_certificate("Tidegraph dashboard", hosts)
        write_private(path, by_host)
    return by_host[host]
