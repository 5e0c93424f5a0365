"""Who may connect, and who is connected."""

import itertools
import logging
import os
import socket
import time
from collections import Counter
from concurrent.futures import Future

import psutil

from tidegraph.net.auth.credentials import ADMIN, WORKER, Principal, Role
from tidegraph.net.auth.users import User, mend_list, merged, read_entries, revoked_in, users_path
from tidegraph.net.failures import Rejected
from tidegraph.net.sockets import is_loopback, split_address
from tidegraph.net.stream.reliable import Open
from tidegraph.net.stream.sessions import Sessions
from tidegraph.protocol.control import Peer
from tidegraph.protocol.resources import SLOTS
from tidegraph.protocol.scheduler_io import CancelRequested, ClientJoined, UserChanged, WorkerJoined
from tidegraph.protocol.wire import ClientHello, Roster, Welcome, WorkerHello, WorkerVersions
from tidegraph.runtime.checkpoints.buckets import root_in
from tidegraph.runtime.checkpoints.folders import root_of
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.scheduler.config import SchedulerConfig
from tidegraph.runtime.scheduler.sessions import inner
from tidegraph.runtime.scheduler.sessions.clients import ClientSession
from tidegraph.runtime.scheduler.sessions.context import Context
from tidegraph.runtime.scheduler.sessions.outbox import Party
from tidegraph.runtime.scheduler.sessions.probe import Pace
from tidegraph.runtime.scheduler.sessions.workers import WorkerSession, check_worker
from tidegraph.runtime.scheduler.state.ledger import ClientEntry, Ledger, WorkerEntry
from tidegraph.version import environment_of

logger = logging.getLogger(__name__)

_JOIN_COST = 100
_LONGEST_USER = 256
_REDIAL_SECONDS = 1.5
_CLIENTS_PER_SECOND = 4

_Versions = tuple[tuple[str, str], ...]


class Members:
    def __init__(
        self, config: SchedulerConfig, context: Context, workers: dict[int, WorkerSession]
    ) -> None:
        self.workers = workers
        self.clients: dict[int, ClientSession] = {}
        self._config = config
        self._context = context
        self._worker_ids = itertools.count(1)
        self._client_ids = itertools.count(1)
        self._versions: Counter[_Versions] = Counter()  # living workers that run each set
        self._users: dict[Principal, User] = {}  # the analysts who are not revoked
        self._entries: list[User] = []  # of every list that there has been
        self._mender = DaemonPool(1, "tidegraph-users")
        self._rewriting: Future[None] | None = None
        self._users_stamp: tuple[int, int] | None = None
        self._warned = False
        self._probing = Pace()

    def key_of(self, principal: Principal) -> bytes | None:
        if principal.role is Role.ANALYST:
            self._reread_users()  # so that a credential works from the moment it is issued
        if principal in (ADMIN, WORKER) or principal in self._users:
            return self._context.cluster.credential.issue(principal).key
        return None

    def begin(self, principal: Principal, request: Open) -> Party:
        if isinstance(request.hello, WorkerHello):
            return self._add_worker(principal, request.token, request.hello)
        return self._add_client(principal, request.token, request.hello)

    def restore(self, ledger: Ledger, sessions: Sessions, claimed_at: float) -> None:
        """Expect back everyone whom a predecessor knew. It granted no lease after the claim."""
        self._worker_ids = itertools.count(len(self._context.core.responsive))
        self._client_ids = itertools.count(_first_client(ledger, self._context.cluster.epoch))
        for worker in ledger.workers.values():
            local = _was_here(worker.hello)
            doubt = min(_REDIAL_SECONDS, self._config.settings.lease)
            until = time.monotonic() + doubt if local else claimed_at + self._config.settings.lease
            sessions.restore(worker.token, self._worker_session(worker, until))
        for client in ledger.clients.values():
            sessions.restore(client.token, self._client_session(client))
        self._reread_users(restored=True)

    def _remove_worker(self, number: int) -> None:
        worker = self.workers.pop(number)
        self._context.worker_counters.subtract(
            {name: n for name, n in worker.counters.items() if not name.startswith("bytes_")}
        )
        self._versions -= Counter([_versions_of(worker.hello)])

    def _remove_client(self, number: int) -> None:
        del self.clients[number]

    def unconfined(self) -> dict[str, list[int]]:
        by_gap: dict[str, list[int]] = {}
        for worker in self.workers.values():
            for gap in worker.gaps:
                by_gap.setdefault(gap, []).append(worker.id)
        return by_gap

    def unwatched(self) -> dict[str, list[int]]:
        by_reason: dict[str, list[int]] = {}
        for worker in self.workers.values():
            if worker.unwatched:
                by_reason.setdefault(worker.unwatched, []).append(worker.id)
        return by_reason

    def tick(self, seconds: float) -> None:
        """Time passes only in ticks, so a stall of the scheduler's counts against nobody."""
        self._reread_users()
        for client in list(self.clients.values()):
            client.tick(seconds)

    def _add_worker(self, principal: Principal, token: bytes, hello: WorkerHello) -> WorkerSession:
        check_worker(principal, hello)
        entry = WorkerEntry(next(self._worker_ids), token, principal, hello)
        worker = self._worker_session(entry)
        self._context.inbox.note(entry)
        self._context.turns.worker_joined(worker.id, hello)
        peer = Peer(worker.id, hello.address, hello.host)
        environment = environment_of(hello.versions)
        offers = hello.resources | ({SLOTS: float(hello.slots)} if hello.slots > 1 else {})
        joined = WorkerJoined(
            peer, hello.slots, hello.memory_limit, hello.sent, environment, offers
        )
        self._context.inbox.post(joined, _JOIN_COST)
        logger.info(
            "worker %d joined from %s", worker.id, hello.address, extra={"worker": worker.id}
        )
        return worker

    def _worker_session(self, entry: WorkerEntry, doubt_until: float = 0.0) -> WorkerSession:
        welcome, hello = self._welcome(entry.id, ""), entry.hello
        worker = self.workers[entry.id] = WorkerSession(
            self._context,
            entry.principal,
            welcome,
            hello,
            self._probing,
            self._remove_worker,
            doubt_until,
        )
        if self._users:
            self._send_roster(worker)

        versions = _versions_of(hello)
        if versions not in self._versions:
            for client in self.clients.values():
                client.send([WorkerVersions(hello.versions)])
        self._versions[versions] += 1
        return worker

    def _add_client(self, principal: Principal, token: bytes, hello: ClientHello) -> ClientSession:
        name = hello.user[:_LONGEST_USER]
        if hello.parent is not None:
            principal, name = inner.owner_of(self._context, principal, hello.parent)
        if principal.role is Role.WORKER:
            raise Rejected("a worker's credentials cannot be used as a client's")
        if principal.role is Role.ADMIN:
            user = next((x for x in self._users.values() if x.name == name), User(name, 0, 1.0))
        elif principal in self._users:
            user = self._users[principal]
        else:
            raise Rejected("the credentials have been revoked")
        process, number = hello.process[:_LONGEST_USER], next(self._client_ids)
        entry = ClientEntry(number, token, principal, user.name, 0, process, hello.parent)
        self._context.inbox.note(entry)
        analyst = principal.role is Role.ANALYST
        terms = user.name, user.weight, user.slots, user.memory, analyst
        self._context.inbox.post(ClientJoined(entry.id, *terms, environment_of(hello.versions)))
        return self._client_session(entry)

    def _client_session(self, entry: ClientEntry) -> ClientSession:
        welcome = self._welcome(entry.id, entry.user, entry.heard)
        parts = self._context, entry.principal, welcome, entry.process, self._remove_client
        client = inner.InnerSession(entry.parent, *parts) if entry.parent else ClientSession(*parts)
        self.clients[client.id] = client
        if self._versions:
            client.send([WorkerVersions(dict(versions)) for versions in self._versions])
        return client

    def _send_roster(self, worker: WorkerSession) -> None:
        worker.send([Roster([principal.id for principal in self._users])])
        if worker.principal == ADMIN and self._users and not self._warned:
            self._warned = True
            logger.warning(
                "worker %d has the administrator's cluster file, which it does not need; "
                "`tidegraph worker-file` writes one with fewer powers",
                worker.id,
            )

    def _welcome(self, number: int, user: str, heard: int = 0) -> Welcome:
        lease = float(self._config.settings.lease)
        file, shipped = self._config.cluster_file, self._config.log.ship_to
        private = str(file.absolute()), str(shipped.absolute()) if shipped else ""
        folders = self._context.graphs.folders
        packs = str(folders.root) if folders else ""
        epoch, preloaded = self._context.cluster.epoch, self._context.preloaded
        state = str(self._config.state_dir.absolute()) if self._config.state_dir else ""
        logs, origin = self._config.log_dir, self._context.origin
        storage, seals = self._config.checkpoint_dir, self._context.cluster.seals
        setting = str(root_of(storage, seals)) if storage else ""
        former = sorted(
            {*map(str, self._context.shelves.inherited), *self._config.copies} - {packs}
        )
        first = epoch, number, lease, logs, user, *private, packs, preloaded
        shared = list(self._config.shared), self._config.compares_mounts
        wait, bucket = self._config.client_wait, root_in(self._config.checkpoint_bucket, seals)
        return Welcome(*first, origin, state, heard, setting, former, wait, *shared, bucket)

    def _reread_users(self, restored: bool = False) -> None:
        cluster_file = self._config.cluster_file
        path = users_path(cluster_file)
        try:
            status = path.stat()
            stamp = status.st_ino, status.st_mtime_ns
            if stamp == self._users_stamp and not restored:
                return
            listed = read_entries(path)
        except FileNotFoundError:
            # Revoking never removes it: nobody has been added yet, its disk is away, or it is lost.
            is_under_way = self._rewriting is not None and not self._rewriting.done()
            if self._entries and not is_under_way and os.path.isdir(path.parent):
                if self._users_stamp is not None:
                    logger.warning("the list of users has gone, and is written again")
                self._users_stamp = None
                self._rewriting = self._mender.submit(mend_list, cluster_file, self._entries)
            return
        except OSError as error:
            logger.warning("keeping the old list of users: %s", error)
            return
        self._entries = entries = merged(self._entries, listed)
        if set(entries) != set(listed):
            logger.warning("the list of users is an old copy, and is given what it lacks")
            self._mender.submit(mend_list, cluster_file, entries)
        users = {user.principal: user for user in entries if user.name}
        for user in users.values():
            if user != self._users.get(user.principal):
                self._context.inbox.post(
                    UserChanged(user.name, user.weight, user.slots, user.memory)
                )
        self._users_stamp, self._users = stamp, users
        self._context.analysts = {x.name: x.serial for x in users}
        for worker in self.workers.values():
            self._send_roster(worker)
        for client in list(self.clients.values()):
            if client.principal.role is Role.ANALYST and client.principal not in users:
                client.end("its credentials were revoked")
        revoked = revoked_in(entries)  # and not whoever is merely missing
        for data in self._context.graphs:
            if data.owner.role is Role.ANALYST and data.owner.serial in revoked:
                self._context.inbox.post(CancelRequested(data.id, forget=True))


def _first_client(ledger: Ledger, epoch: int) -> int:
    """By the clock, so that a state which is put back from a backup gives out no job's id again."""
    by_clock = _CLIENTS_PER_SECOND * (epoch - ledger.origin)
    return max(ledger.last_client, by_clock if by_clock < 1 << 30 else 0) + 1


def _was_here(hello: WorkerHello) -> bool:
    """Then a refusal is proof enough. Elsewhere a firewall may refuse for a living worker."""
    gone = hello.host == socket.gethostname() and not psutil.pid_exists(hello.pid)
    return gone or is_loopback(split_address(hello.address)[0])


def _versions_of(hello: WorkerHello) -> _Versions:
    return tuple(sorted(hello.versions.items()))
