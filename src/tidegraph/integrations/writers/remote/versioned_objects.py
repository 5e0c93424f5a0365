"""The ``conditions`` of GCS and Azure. Neither gives an object a version that it has had before."""

import contextlib
import inspect
import mimetypes
import secrets
from typing import Any, ClassVar, Final

from tidegraph.filesystem.fencing import refuse_if_silent
from tidegraph.integrations.writers.remote.conditions import Condition, RemoteObject, Sender
from tidegraph.protocol.turns import Caution

_BLOCK: Final = 32 << 20


class _Versioned(RemoteObject):
    """Only a writer that may not read has no conditions."""

    async def require_conditions(self, caution: Caution) -> None:
        if caution.silent:
            try:
                await self.look(may_guess=False)
            except Exception as error:
                if self.lacks_conditions(error):
                    refuse_if_silent(caution)
                raise
        await super().require_conditions(caution)


class GcsObject(_Versioned):
    IMPOSSIBLE: ClassVar = {"if_generation_match": 1}
    _ABSENT: ClassVar = {"if_generation_match": 0}

    @staticmethod
    def is_possible(gcs: Any) -> bool:
        """An older gcsfs would drop the argument."""
        return "if_generation_match" in inspect.signature(gcs._pipe_file).parameters

    async def look(self, *, may_guess: bool) -> Condition:
        try:
            about = await self._call("GET", json_out=True)
        except FileNotFoundError:
            return self._ABSENT
        return {"if_generation_match": int(about["generation"])}

    async def send(self, data: Any, condition: Condition, sender: Sender) -> None:
        sender.check_for(condition)
        if data is not None:
            kind = mimetypes.guess_type(self.key)[0]  # as a file of gcsfs's has it
            await self.file_system._pipe_file(self.path, data, content_type=kind, **condition)
        elif condition != self._ABSENT:
            with contextlib.suppress(FileNotFoundError):
                await self._call("DELETE", ifGenerationMatch=condition.get("if_generation_match"))

    def is_refusal(self, error: Exception) -> bool:
        from gcsfs.retry import GenerationMismatchError

        return isinstance(error, FileExistsError | GenerationMismatchError)

    def lacks_conditions(self, error: Exception) -> bool:
        return str(error).startswith("Forbidden")  # gcsfs gives no status

    async def _call(self, method: str, **named: Any) -> Any:
        return await self.file_system._call(method, "b/{}/o/{}", self.bucket, self.key, **named)


class AzureObject(_Versioned):
    IMPOSSIBLE: ClassVar = {"etag": '"0x1"'}
    _ABSENT: ClassVar = {"etag": None}

    async def look(self, *, may_guess: bool) -> Condition:
        try:
            async with self._client() as blob:
                return {"etag": (await blob.get_blob_properties()).etag}
        except Exception as error:
            if _status(error) == 404:
                return self._ABSENT
            raise

    async def send(self, data: Any, condition: Condition, sender: Sender) -> None:
        from azure.core import MatchConditions as Match

        is_absent = condition == self._ABSENT
        match = Match.IfMissing if is_absent else Match.IfNotModified
        asked = {**condition, "match_condition": match} if condition else {}
        marked = {"metadata": {"is_directory": "false"}, **asked}  # as adlfs marks a file
        async with self._client() as blob:
            # On Azurite a failed writer's blocks make a whole upload think that the blob exists.
            if data is not None and (len(data) > _BLOCK or sender.caution.is_wary):
                # Older libraries name blocks by place, so a late one could replace ours.
                blocks = {secrets.token_hex(16): start for start in range(0, len(data), _BLOCK)}
                for name, start in blocks.items():
                    await blob.stage_block(name, data[start : start + _BLOCK])
                sender.check_for(condition)
                await blob.commit_block_list(list(blocks), **marked)
                return
            sender.check_for(condition)
            if data is not None:
                await blob.upload_blob(data[:], overwrite=True, **marked)
            elif not is_absent:
                await blob.delete_blob(**asked)

    def is_refusal(self, error: Exception) -> bool:
        codes = "ConditionNotMet", "BlobAlreadyExists", "BlobNotFound"
        return getattr(error, "error_code", None) in codes

    def lacks_conditions(self, error: Exception) -> bool:
        return _status(error) == 403

    def _client(self) -> Any:
        return self.file_system.service_client.get_blob_client(self.bucket, self.key)


def _status(error: Exception) -> int | None:
    return getattr(error, "status_code", None)
