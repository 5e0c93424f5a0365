"""Change objects on S3 so that a request which arrives late is refused.

A sender notes the object's ETag, then checks its turn, and asks that the object be changed only if
it still has that ETag. After a refusal it starts again, and one that has been given up never gets
past the check. The condition is dropped only for a server that shows that it has none.

That is not enough if a later writer leaves the object as it once was, since an ETag is a digest of
the content. So a writer that is *wary* (``core.doubts``) makes every object as a multipart upload,
whose ETag no earlier request can name. A large one is cut into parts of a random size. A small one
can have only one part, so nobody changes an object on condition of such an ETag: it is first
written again plainly, as it is. Nor does a wary writer leave a Zarr chunk absent.
"""

import asyncio
import contextlib
import os
import posixpath
import secrets
from collections.abc import Callable
from typing import Any, Final, NamedTuple

from tidegraph.graph.recipes.fencing import refuse_if_silent
from tidegraph.graph.recipes.storage_errors import (
    answer_in,
    is_busy,
    is_passing,
    outlast,
    server_of,
)
from tidegraph.protocol.turns import Caution, Risk

_ABSENT: Final = {"IfNoneMatch": "*"}
_LEAST_PART: Final = 5 << 20
_ONE_PART: Final = 6 << 20  # the most bytes that are not cut up, in a multipart upload
_PART: Final = 50 << 20  # as s3fs has it
_MOST_PARTS: Final = 10_000
_PARTS_AT_ONCE: Final = 4
_UNSUPPORTED: Final = ("NotImplemented", "InvalidArgument", "InvalidRequest", "MalformedXML")

_obedient: Final[set[tuple[Any, str]]] = set()  # file systems and buckets


class Sender(NamedTuple):
    caution: Caution
    check: Callable[[Risk], None]  # returns only if a request with this risk may be sent

    def check_plain(self) -> None:
        refuse_if_silent(self.caution)
        self.check(Risk.CERTAIN)


async def change(s3: Any, path: str, data: Any, sender: Sender) -> None:
    """Write what can be sliced into bytes, or with ``None`` delete the object."""
    bucket, key, _ = s3.split_path(path)
    where, server = {"Bucket": bucket, "Key": key}, server_of(s3)
    try:
        if not await outlast(lambda: _change_if_same(s3, where, data, sender), server, _may_pass):
            await outlast(lambda: _send(s3, where, data, {}, sender), server, is_busy)
    finally:
        s3.invalidate_cache(path)


async def _change_if_same(s3: Any, where: dict[str, str], data: Any, sender: Sender) -> bool:
    """False if the server has shown that it has no conditions."""
    await _require_conditions(s3, where, sender.caution)
    refused: list[dict[str, str]] = []
    is_plain = False
    while True:
        condition: dict[str, str] = {}
        try:
            condition = _condition(about := await _describe(s3, where, may_guess=data is not None))
            if refused[-2:] == [condition, condition]:  # although it holds
                return False
            if _has_one_part(about) and not is_plain:  # on some servers, all look so
                await _write_plainly(s3, where, condition, sender)
                is_plain = True
                continue
            await _send(s3, where, data, condition, sender)
            return True
        except OSError as error:
            status, code = answer_in(error)
            if status == 412 or code == "NoSuchKey":
                refused.append(condition)
            elif _lacks_conditions(error):
                return False
            else:
                raise


def _may_pass(error: BaseException) -> bool:
    return is_passing(error) or answer_in(error)[0] == 409  # it met another change


async def delete_many(s3: Any, paths: list[str], sender: Sender) -> list[str]:
    """Of one bucket, in one request. Gives those that are left for a plain one."""
    by_key, bucket = {s3.split_path(path)[1]: path for path in paths}, s3.split_path(paths[0])[0]
    await _require_conditions(s3, {"Bucket": bucket, "Key": max(by_key)}, sender.caution)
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
        sender.check(Risk.AVOIDABLE) if condition else sender.check_plain()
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


async def _write_plainly(
    s3: Any, where: dict[str, str], condition: dict[str, str], sender: Sender
) -> None:
    """If this arrives late, it changes only the ETag."""
    async with (stream := (await s3._call_s3("get_object", **where, **condition))["Body"]):
        data = await stream.read()
    await _send(s3, where, data, condition, sender._replace(caution=Caution()))


async def _require_conditions(s3: Any, where: dict[str, str], caution: Caution) -> None:
    """Some servers ignore them, and would obey a silent writer that woke.

    Nor do they stop two, since one's plain rewrite can restore the ETag that the other names.
    """
    if len(caution.silent) > 1:
        refuse_if_silent(caution)
    if not caution.silent or (s3, where["Bucket"]) in _obedient:
        return
    name = f".tidegraph-{secrets.token_hex(16)}"
    trial = where | {"Key": posixpath.join(posixpath.dirname(where["Key"]), name)}
    try:
        await s3._call_s3("put_object", **trial, IfMatch=f'"{"0" * 32}"')
    except OSError as error:
        if _lacks_conditions(error):
            refuse_if_silent(caution)
        if answer_in(error)[0] not in (404, 412):
            raise
        _obedient.add((s3, where["Bucket"]))
    else:
        await s3._call_s3("delete_object", **trial)
        refuse_if_silent(caution)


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


def _condition(about: dict[str, Any]) -> dict[str, str]:
    return {"IfMatch": about["ETag"]} if about.get("ETag") else _ABSENT


def _has_one_part(about: dict[str, Any]) -> bool:
    size = about.get("ContentLength", about.get("Size", 0))
    return bool(about.get("ETag", "").rstrip('"').endswith("-1") and size <= _ONE_PART)


def _lacks_conditions(error: Exception) -> bool:
    """They also need the right to read."""
    status, code = answer_in(error)
    return (status in (403, 501) or code in _UNSUPPORTED) and not is_passing(error)
