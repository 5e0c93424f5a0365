"""The ``conditions`` of S3, where an object's version is its ETag.

A later writer could leave the object as it once was, since an ETag is a digest of the content. So a
wary one makes every object as a multipart upload, whose ETag no earlier request can name. A large
one is cut into parts of a random size. A small one can have only one part, so nobody changes an
object on condition of such an ETag: it is first written again plainly, as it is.
"""

import asyncio
import contextlib
import os
import secrets
from typing import Any, ClassVar, Final

from tidegraph.integrations.fsspec.storage_errors import answer_in, is_passing
from tidegraph.integrations.writers.remote.conditions import Condition, RemoteObject, Sender
from tidegraph.protocol.turns import Caution, Risk

_ABSENT: Final = {"IfNoneMatch": "*"}
_LEAST_PART: Final = 5 << 20
_ONE_PART: Final = 6 << 20  # the most bytes that are not cut up, in a multipart upload
_PART: Final = 50 << 20  # as s3fs has it
_MOST_PARTS: Final = 10_000
_PARTS_AT_ONCE: Final = 4
_UNSUPPORTED: Final = ("NotImplemented", "InvalidArgument", "InvalidRequest", "MalformedXML")


class S3Object(RemoteObject):
    IMPOSSIBLE: ClassVar = {"IfMatch": f'"{"0" * 32}"'}
    SOME_SERVERS_LACK_THEM = True

    def __init__(self, file_system: Any, path: str) -> None:
        super().__init__(file_system, path)
        self._where = {"Bucket": self.bucket, "Key": self.key}
        self._about: dict[str, Any] = {}  # at the latest look

    async def look(self, *, may_guess: bool) -> Condition:
        self._about = await _describe(self.file_system, self._where, may_guess=may_guess)
        return {"IfMatch": self._about["ETag"]} if self._about.get("ETag") else _ABSENT

    async def send(self, data: Any, condition: Condition, sender: Sender) -> None:
        await _send(self.file_system, self._where, data, condition, sender)

    def is_refusal(self, error: Exception) -> bool:
        status, code = answer_in(error)
        return status == 412 or code == "NoSuchKey"

    def lacks_conditions(self, error: Exception) -> bool:
        return _lacks_conditions(error)

    def can_stop(self, silent: int) -> bool:
        """Of two, one's plain rewrite can restore the ETag that the other names."""
        return silent < 2

    async def renew(self, condition: Condition, sender: Sender) -> bool:
        """If this arrives late, it changes only the ETag. On some servers all seem to need it."""
        if not _has_one_part(self._about):
            return False
        answer = await self.file_system._call_s3("get_object", **self._where, **condition)
        async with (stream := answer["Body"]):
            data = await stream.read()
        await self.send(data, condition, sender._replace(caution=Caution()))
        return True


async def delete_many(s3: Any, paths: list[str], sender: Sender) -> list[str]:
    """Of one bucket, in one request. Gives those that are left for a plain one."""
    by_key, bucket = {s3.split_path(path)[1]: path for path in paths}, s3.split_path(paths[0])[0]
    await S3Object(s3, by_key[max(by_key)]).require_conditions(sender.caution)
    try:
        found = await _listed(s3, bucket, set(by_key))
        by_key = {about["Key"]: by_key[about["Key"]] for about in found}  # folders are no objects
        if objects := [{"Key": x["Key"], "ETag": x["ETag"]} for x in found if x.get("ETag")]:
            sender.check(Risk.CERTAIN if any(map(_has_one_part, found)) else Risk.AVOIDABLE)
            answer = await s3._call_s3("delete_objects", Bucket=bucket, Delete={"Objects": objects})
            for about in answer.get("Deleted", ()):
                by_key.pop(about["Key"], None)
    except Exception as error:
        if not (_lacks_conditions(error) or type(error).__name__ == "ParamValidationError"):
            raise
    finally:
        s3.invalidate_cache()
    return list(by_key.values())


async def _listed(s3: Any, bucket: str, keys: set[str]) -> list[dict[str, Any]]:
    prefix = os.path.commonprefix(list(keys))  # noqa: RUF071 (S3 has no folders)
    asked, last, found = {"Prefix": prefix, "StartAfter": min(keys)[:-1]}, max(keys), []
    while True:
        page = await s3._call_s3("list_objects_v2", Bucket=bucket, **asked)
        contents = page.get("Contents", ())
        found += [about for about in contents if about["Key"] in keys]
        if not page.get("NextContinuationToken") or any(x["Key"] >= last for x in contents):
            return found
        asked["ContinuationToken"] = page["NextContinuationToken"]


async def _send(
    s3: Any, where: dict[str, str], data: Any, condition: dict[str, str], sender: Sender
) -> None:
    async def finish(method: str, **more: Any) -> None:
        sender.check_for(condition)
        if data is not None or condition is not _ABSENT:
            await s3._call_s3(method, **where, **condition, **more)

    async def send_part(number: int) -> dict[str, Any]:
        async with room:
            body = data[(number - 1) * size : number * size]
            sent = await s3._call_s3("upload_part", **where, **upload, PartNumber=number, Body=body)
        sums = {name: sent[name] for name in sent.keys() & {"ETag", "ChecksumSHA256"}}
        return {"PartNumber": number, **sums}

    if data is None:
        return await finish("delete_object")
    if len(data) < 2 * _PART and not sender.caution.is_wary:
        return await finish("put_object", Body=data[:])
    size, room = _part_size(len(data), sender.caution), asyncio.Semaphore(_PARTS_AT_ONCE)
    upload = {"UploadId": (await s3._call_s3("create_multipart_upload", **where))["UploadId"]}
    try:
        parts = await asyncio.gather(*map(send_part, range(1, max(-(-len(data) // size), 1) + 1)))
        await finish("complete_multipart_upload", **upload, MultipartUpload={"Parts": parts})
    except Exception:
        with contextlib.suppress(OSError):
            await s3._call_s3("abort_multipart_upload", **where, **upload)
        raise


def _part_size(length: int, caution: Caution) -> int:
    if length <= _ONE_PART or not caution.is_wary:
        return max(_PART, length // _MOST_PARTS + 1)
    least = _LEAST_PART + length // _MOST_PARTS
    return least + secrets.randbelow(min(length - least, _PART - _LEAST_PART))


async def _describe(s3: Any, where: dict[str, str], *, may_guess: bool) -> Any:
    """A refusal of ``HEAD`` has no code, so ``GET`` is asked whether it is a passing one.

    Whoever may not list the bucket is refused for an absent object too. A write ``may_guess`` so,
    since its condition fails if that is wrong.
    """
    try:
        with contextlib.suppress(PermissionError):
            return await s3._call_s3("head_object", **where)
        (about := await s3._call_s3("get_object", **where))["Body"].close()
        return about
    except FileNotFoundError:
        return {}
    except PermissionError as error:
        if is_passing(error) or not may_guess:
            raise
        return {}


def _has_one_part(about: dict[str, Any]) -> bool:
    size = about.get("ContentLength", about.get("Size", 0))
    return bool(about.get("ETag", "").rstrip('"').endswith("-1") and size <= _ONE_PART)


def _lacks_conditions(error: Exception) -> bool:
    """They also need the right to read."""
    status, code = answer_in(error)
    return (status in (403, 501) or code in _UNSUPPORTED) and not is_passing(error)
