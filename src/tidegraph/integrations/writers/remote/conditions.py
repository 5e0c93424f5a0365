"""Change an object in a bucket so that a request which arrives late is refused.

A sender notes the object's version, then checks its turn, and asks that the object be changed only
if it still has that version. After a refusal it starts again, and one that has been given up never
gets past the check. The condition is dropped only for a server that shows that it has none.

A later writer must then leave a new version, so one that is *wary* (``core.doubts``) leaves no Zarr
chunk absent. Each service has its own requests: see ``s3_objects`` and ``versioned_objects``.
"""

import posixpath
import secrets
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any, ClassVar, Final, NamedTuple

from tidegraph.filesystem.fencing import refuse_if_silent
from tidegraph.integrations.fsspec.storage_errors import (
    answer_in,
    is_busy,
    is_passing,
    outlast,
)
from tidegraph.protocol.turns import Caution, Risk

Condition = dict[str, Any]
"""Arguments of a request. It is empty for a plain one."""

_obedient: Final[set[tuple[Any, str]]] = set()  # file systems and buckets


class Sender(NamedTuple):
    caution: Caution
    check: Callable[[Risk], None]  # returns only if a request with this risk may be sent

    def check_plain(self) -> None:
        refuse_if_silent(self.caution)
        self.check(Risk.CERTAIN)

    def check_for(self, condition: Condition) -> None:
        self.check(Risk.AVOIDABLE) if condition else self.check_plain()


class RemoteObject(ABC):
    """For one change. Its data can be sliced into bytes, or is ``None`` to delete it."""

    IMPOSSIBLE: ClassVar[Condition]
    SOME_SERVERS_LACK_THEM: ClassVar[bool] = False  # and so refuse every one

    def __init__(self, file_system: Any, path: str) -> None:
        self.file_system, self.path = file_system, path
        self.bucket, self.key, _ = file_system.split_path(path)

    @abstractmethod
    async def look(self, *, may_guess: bool) -> Condition:
        """That it is as it is now, past every cache. A write ``may_guess`` that it is absent."""

    @abstractmethod
    async def send(self, data: Any, condition: Condition, sender: Sender) -> None:
        """The sender is asked before the request that makes the change."""

    @abstractmethod
    def is_refusal(self, error: Exception) -> bool:
        """Whether the condition did not hold."""

    def lacks_conditions(self, error: Exception) -> bool:
        return False

    def can_stop(self, silent: int) -> bool:
        """Whether conditions stop so many writers."""
        return True

    async def renew(self, condition: Condition, sender: Sender) -> bool:
        """If its version is one that could come back, give it another, and say so."""
        return False

    async def change(self, data: Any, sender: Sender) -> None:
        server = self.file_system
        try:
            if not await outlast(lambda: self._change_if_same(data, sender), server, _may_pass):
                await outlast(lambda: self.send(data, {}, sender), server, is_busy)
        finally:
            for path in self.path, posixpath.dirname(self.path):
                self.file_system.invalidate_cache(path)

    async def _change_if_same(self, data: Any, sender: Sender) -> bool:
        """False if the server has shown that it has no conditions."""
        await self.require_conditions(sender.caution)
        refused: list[Condition] = []
        is_renewed = False
        while True:
            condition: Condition = {}
            try:
                condition = await self.look(may_guess=data is not None)
                if refused[-2:] == [condition, condition]:
                    if self.SOME_SERVERS_LACK_THEM:
                        return False
                    raise OSError(f"{self.path}: the server refuses a condition that holds")
                if not is_renewed and await self.renew(condition, sender):
                    is_renewed = True
                    continue
                await self.send(data, condition, sender)
                return True
            except Exception as error:
                if self.is_refusal(error):
                    refused.append(condition)
                elif self.lacks_conditions(error):
                    return False
                else:
                    raise

    async def require_conditions(self, caution: Caution) -> None:
        """Some servers ignore them, and would obey a silent writer that woke."""
        if not self.can_stop(len(caution.silent)):
            refuse_if_silent(caution)
        if not caution.silent or (self.file_system, self.bucket) in _obedient:
            return
        name = posixpath.join(posixpath.dirname(self.key), f".tidegraph-{secrets.token_hex(16)}")
        trial = type(self)(self.file_system, f"{self.bucket}/{name}")
        anyone = Sender(Caution(), lambda _: None)
        try:
            await trial.send(b"", self.IMPOSSIBLE, anyone)
        except Exception as error:
            if self.lacks_conditions(error):
                refuse_if_silent(caution)
            if not self.is_refusal(error):
                raise
            _obedient.add((self.file_system, self.bucket))
        else:
            await trial.send(None, {}, anyone)
            refuse_if_silent(caution)


def _may_pass(error: BaseException) -> bool:
    """It may have met another change, or be a repeat of a completion whose answer was lost."""
    status, code = answer_in(error)
    return is_passing(error) or status == 409 or code == "NoSuchUpload"
