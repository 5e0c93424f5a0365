"""Who may connect, and who is connected."""

import itertools
import logging
from collections import Counter
from typing import TYPE_CHECKING

from tidegraph.net.credentials import ADMIN, WORKER, Principal, Role
from tidegraph.net.failures import Rejected
from tidegraph.net.users import list_users, users_path
from tidegraph.protocol.control import Peer
from tidegraph.protocol.scheduler_io import CancelRequested, ClientJoined, WorkerJoined
from tidegraph.protocol.wire import ClientHello, Hello, Roster, Welcome, WorkerHello, WorkerVersions
from tidegraph.runtime.scheduler.clients import ClientSession
from tidegraph.runtime.scheduler.outbox import Party
from tidegraph.runtime.scheduler.probe import Pace
from tidegraph.runtime.scheduler.workers import WorkerSession, check_worker

if TYPE_CHECKING:
    from tidegraph.runtime.scheduler.driver import Driver

logger = logging.getLogger(__name__)

_JOIN_COST = 100
_LONGEST_USER = 256

_Versions = tuple[tuple[str, str], ...]


class Members:
    def __init__(self, driver: "Driver") -> None:
        self.workers: dict[int, WorkerSession] = {}
        self.clients: dict[int, ClientSession] = {}
        self.worker_counters: Counter[str] = Counter()
        self._driver = driver
        self._worker_ids = itertools.count(1)
        self._client_ids = itertools.count(1)
        self._versions: Counter[_Versions] = Counter()  # living workers that run each set
        self._weights: dict[Principal, float] = {}  # of the analysts who are not revoked
        self._users_stamp: tuple[int, int] | None = None
        self._warned = False
        self._probing = Pace()

    def key_of(self, principal: Principal) -> bytes | None:
        if principal.role is Role.ANALYST:
            self._reread_users()  # so that a credential works from the moment it is issued
        if principal in (ADMIN, WORKER) or principal in self._weights:
            return self._driver.cluster.credential.issue(principal).key
        return None

    def begin(self, principal: Principal, hello: Hello) -> Party:
        if isinstance(hello, WorkerHello):
            return self._add_worker(principal, hello)
        return self._add_client(principal, hello)

    def remove_worker(self, worker: WorkerSession) -> None:
        del self.workers[worker.id]
        self.worker_counters.subtract(
            {name: n for name, n in worker.counters.items() if not name.startswith("bytes_")}
        )
        self._versions -= Counter([_versions_of(worker.hello)])

    def remove_client(self, client: ClientSession) -> None:
        del self.clients[client.id]

    def tick(self, seconds: float) -> None:
        """Time passes only in ticks, so a stall of the scheduler's counts against nobody."""
        self._reread_users()
        for client in list(self.clients.values()):
            if client.stream.link is None:
                client.absent += seconds
                if client.absent > client.welcome.lease:
                    client.end("its connection broke, and it did not come back in time")

    def _add_worker(self, principal: Principal, hello: WorkerHello) -> WorkerSession:
        check_worker(principal, hello)
        welcome = self._welcome(next(self._worker_ids), "")
        worker = WorkerSession(self._driver, principal, welcome, hello, self._probing)
        self.workers[welcome.id] = worker
        peer = Peer(worker.id, hello.address, hello.host)
        joined = WorkerJoined(peer, hello.slots, hello.memory_limit, hello.sent)
        self._driver.inbox.post(joined, _JOIN_COST)
        logger.info(
            "worker %d joined from %s", worker.id, hello.address, extra={"worker": worker.id}
        )
        if self._weights:
            self._send_roster(worker)

        versions = _versions_of(hello)
        if versions not in self._versions:
            for client in self.clients.values():
                client.send([WorkerVersions(hello.versions)])
        self._versions[versions] += 1
        return worker

    def _add_client(self, principal: Principal, hello: ClientHello) -> ClientSession:
        if principal.role is Role.WORKER:
            raise Rejected("a worker's credentials cannot be used as a client's")
        if principal.role is Role.ADMIN:
            user = hello.user[:_LONGEST_USER]
            weight = next((w for p, w in self._weights.items() if p.name == user), 1.0)
        elif principal in self._weights:
            user, weight = principal.name, self._weights[principal]
        else:
            raise Rejected("the credentials have been revoked")
        welcome = self._welcome(next(self._client_ids), user)
        client = self.clients[welcome.id] = ClientSession(self._driver, principal, welcome)
        self._driver.inbox.post(ClientJoined(client.id, user, weight))
        if self._versions:
            client.send([WorkerVersions(dict(versions)) for versions in self._versions])
        return client

    def _send_roster(self, worker: WorkerSession) -> None:
        worker.send([Roster([principal.id for principal in self._weights])])
        if worker.principal == ADMIN and self._weights and not self._warned:
            self._warned = True
            logger.warning(
                "worker %d has the administrator's cluster file, which analysts' tasks can read; "
                "`tidegraph worker-file` writes one with fewer powers",
                worker.id,
            )

    def _welcome(self, number: int, user: str) -> Welcome:
        driver = self._driver
        lease = float(driver.config.settings.lease)
        return Welcome(driver.cluster.epoch, number, lease, driver.log_dir, user)

    def _reread_users(self) -> None:
        cluster_file = self._driver.config.cluster_file
        path = users_path(cluster_file)
        try:
            status = path.stat() if path.exists() else None
            stamp = (status.st_ino, status.st_mtime_ns) if status else None
            if stamp == self._users_stamp:
                return
            weights = {user.principal: user.weight for user in list_users(cluster_file)}
        except OSError as error:
            logger.warning("keeping the old list of users: %s", error)
            return
        revoked = self._weights.keys() - weights.keys()
        self._users_stamp, self._weights = stamp, weights
        for worker in self.workers.values():
            self._send_roster(worker)
        for client in list(self.clients.values()):
            if client.principal in revoked:
                client.end("its credentials were revoked")
        for data in self._driver.graphs:
            if data.owner in revoked:
                self._driver.inbox.post(CancelRequested(data.id))


def _versions_of(hello: WorkerHello) -> _Versions:
    return tuple(sorted(hello.versions.items()))
