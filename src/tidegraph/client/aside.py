"""List and get back the files that were set aside when a user's lost runs were undone."""

import datetime
import os
import shutil
import socket
from collections.abc import Callable
from typing import Any, NamedTuple

from tidegraph.client.connection import Connection
from tidegraph.filesystem import homes
from tidegraph.protocol.begun import ASIDE_FILES, Aside
from tidegraph.protocol.wire import AsideList, AskAside


class SetAsideFiles(NamedTuple):
    """What one lost run had written."""

    id: str
    time: datetime.datetime
    task: str
    host: str
    paths: list[str]  # where the first hundred were
    total: int


class SettingAside:
    """The methods of a ``Client`` that are about those."""

    _connection: Connection
    submit: Callable[..., Any]

    def list_aside(self) -> list[SetAsideFiles]:
        """What your own lost runs had written when they were undone, the oldest first."""
        return [
            SetAsideFiles(
                f"{x.id:010x}",
                datetime.datetime.fromtimestamp(x.time).astimezone(),
                x.task,
                x.host,
                [*map(os.fsdecode, x.paths)],
                x.count,
            )
            for x in self._aside()
        ]

    def recover_aside(self, id: str, folder: str | os.PathLike[str]) -> None:
        """Have a task copy those files into this new folder, each under its whole former path."""
        found, target = self._find_aside(id), os.path.abspath(folder)
        self.submit(_copy, found.folders, found.host, target, pure=False).result()

    def discard_aside(self, id: str) -> None:
        """Delete those files. Nothing else ever does."""
        found = self._find_aside(id)
        self.submit(_discard, found.folders, found.host, pure=False).result()
        self._aside(found.id)

    def _aside(self, *forget: int) -> list[Aside]:
        answer = self._connection.ask(AskAside, list(forget))
        assert isinstance(answer.result, AsideList)
        return answer.result.entries

    def _find_aside(self, id: str) -> Aside:
        if found := next((x for x in self._aside() if f"{x.id:010x}" == id), None):
            return found
        raise KeyError(f"nothing of yours is set aside as {id!r}")


def _require(folders: list[bytes], host: str) -> None:
    for folder in folders:
        if not os.path.isdir(folder):
            place = f"{os.fsdecode(folder)}, which was made on {host}"
            raise FileNotFoundError(f"a task on {socket.gethostname()} does not see {place}")


def _copy(folders: list[bytes], host: str, target: str) -> None:
    _require(folders, host)
    os.makedirs(target)
    for folder in map(os.fsdecode, folders):
        if os.path.isdir(files := f"{folder}/{os.fsdecode(ASIDE_FILES)}"):
            shutil.copytree(files, target, symlinks=True, dirs_exist_ok=True)


def _discard(folders: list[bytes], host: str) -> None:
    if host != socket.gethostname():
        _require(folders, host)
    for folder in map(os.fsdecode, filter(os.path.isdir, folders)):
        shutil.rmtree(homes.whole(folder))
