"""Wait out remote storage's passing errors, which are no fault of a task's.

It is the request that is repeated, and not the task, so no work is lost and no effect doubled.
A read or a conditional write is repeated after any passing error. Another write is repeated only
if the storage has said that it was too busy to take it: one that went unanswered may yet arrive.

Libraries' calls nest, and only the outermost waits. So a conditional write always begins again from
its check.
"""

import asyncio
import contextlib
import errno
import logging
import secrets
import time
import weakref
from collections.abc import Awaitable, Callable, Collection, Iterator
from contextvars import ContextVar
from functools import partial
from typing import Any, Final, TypeVar
from urllib.parse import urlsplit

from tidegraph.filesystem.fencing import await_lease
from tidegraph.integrations import errands
from tidegraph.library_hooks import Hooks

logger = logging.getLogger(__name__)

SETTING: Final = "tidegraph.storage-wait"
_WAIT_SECONDS: Final = 300.0
_FIRST_PAUSE, _LONGEST_PAUSE = 0.25, 8.0
_TELL_SECONDS: Final = 30.0

_BUSY: Final = frozenset({429, 503, "SlowDown", "Throttling", "ThrottlingException"})
_PASSING: Final = _BUSY | {408, 500, 502, 504, "RequestTimeout", "InternalError"}
# By name, since none of botocore, aiohttp and urllib3 need be installed.
_BROKEN: Final = frozenset(
    {"ConnectionResetError", "ConnectionAbortedError", "BrokenPipeError", "ConnectionClosedError"}
    | {"ServerDisconnectedError", "ClientPayloadError", "ResponseStreamingError"}
    | {"IncompleteRead", "IncompleteReadError", "ReadTimeoutError", "SocketTimeoutError"}
)
_UNREACHED: Final = frozenset(
    {"ClientConnectorError", "ConnectionTimeoutError"}
    | {"EndpointConnectionError", "ConnectTimeoutError"}
)
_REFUSING: Final = frozenset({401, 403, 404, 405, 501})
_REFUSED: Final = frozenset(
    {"PermissionError", "FileNotFoundError", "NotImplementedError", "error_perm"}  # that is FTP's
    | {"PermissionDeniedError", "UnauthenticatedError", "NotSupportedError"}  # obstore's
)
_S3_REPEATABLE: Final = ("get_", "head_", "list_", "upload_part")

_T = TypeVar("_T")

_is_inner: Final = ContextVar("is_inner", default=False)
# A server that has answered neither here nor the client is more likely misspelt than away.
_answered: Final[set[str]] = set()
_answered_client: Callable[[], Collection[str]] = tuple
_web_sessions: Final = weakref.WeakSet[Any]()  # fsspec's
_told_at: Final[dict[str, float]] = {}


def answer_in(error: BaseException) -> tuple[int, str]:
    """The status and the code that the server gave."""
    for cause in _causes(error):
        if isinstance(answer := getattr(cause, "response", None), dict):
            status = answer.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
            return status, answer.get("Error", {}).get("Code", "")
        if isinstance(status := getattr(cause, "status", None), int):
            return status, ""
    return 0, ""


def is_busy(error: BaseException) -> bool:
    return not _BUSY.isdisjoint(answer_in(error))


def is_passing(error: BaseException) -> bool:
    if any(answer := answer_in(error)):
        return not _PASSING.isdisjoint(answer)
    numbers = {getattr(cause, "errno", None) for cause in _causes(error)}
    return _is_among(error, _BROKEN) or bool(numbers & {errno.ECONNRESET, errno.EPIPE})


@contextlib.contextmanager
def unless_refused() -> Iterator[None]:
    """For a listing that a reader need not be allowed. Another error does not say what is there."""
    try:
        yield
    except Exception as error:
        # The last two are Azure's and Google's.
        statuses = answer_in(error)[0], *(getattr(error, x, 0) for x in ("status_code", "code"))
        is_refusal = _is_among(error, _REFUSED) or any(x in _REFUSING for x in statuses)
        if is_passing(error) or not (is_refusal or str(error).startswith("Forbidden")):
            raise


def _is_among(error: BaseException, names: frozenset[str]) -> bool:
    return any(kind.__name__ in names for cause in _causes(error) for kind in type(cause).__mro__)


def _causes(error: BaseException) -> list[BaseException]:
    causes = [error]
    while (cause := causes[-1].__cause__) is not None and cause not in causes:
        causes.append(cause)
    return causes


@contextlib.contextmanager
def impatiently() -> Iterator[None]:
    """Requests that are begun inside this raise their errors at once."""
    before = _is_inner.set(True)
    try:
        yield
    finally:
        _is_inner.reset(before)


async def outlast(
    request: Callable[[], Awaitable[_T]],
    place: Any,
    may_repeat: Callable[[BaseException], bool] = is_passing,
) -> _T:
    """The ``place`` is a file system or a URL."""
    if _is_inner.get():
        return await request()
    began, pause = None, _FIRST_PAUSE
    while True:
        try:
            with impatiently():
                return await _heard(request(), place)
        except Exception as error:
            if not (may_repeat(error) or _is_away(error, place)):
                raise
            _answered.add(_server_of(place))
            began, seconds = began or time.monotonic(), _seconds_to_wait()
            if (left := began + seconds - time.monotonic()) <= 0:
                error.add_note(f"The storage has failed for {seconds:g} s: see {SETTING}.")
                raise
            _tell(error, seconds)
        await asyncio.sleep(min(left, secrets.SystemRandom().uniform(pause / 2, pause)))
        pause = min(2 * pause, _LONGEST_PAUSE)
        errands.require_wanted()
        await_lease()


async def _heard(request: Awaitable[_T], place: Any) -> _T:
    """That something is absent is an answer too."""
    try:
        result = await request
    except Exception as error:
        if any(answer_in(error)):
            _answered.add(_server_of(place))
        raise
    _answered.add(_server_of(place))
    return result


def _is_away(error: Exception, place: Any) -> bool:
    is_known = (server := _server_of(place)) in _answered or server in _answered_client()
    return is_known and _is_among(error, _UNREACHED)


def _server_of(place: Any) -> str:
    """Its endpoint, which s3fs knows once it has tried a request. Others have an account's."""
    s3 = getattr(getattr(place, "_s3", None), "meta", None)
    if address := place if isinstance(place, str) else getattr(s3, "endpoint_url", ""):
        return urlsplit(address).netloc.rpartition("@")[2]
    return f"{type(place).__name__} {getattr(place, 'account_name', '')}"


def answered() -> tuple[str, ...]:
    """The servers that this process has heard from, for its tasks."""
    return tuple(sorted(_answered.copy()))


def _seconds_to_wait() -> float:
    import dask.config
    from dask.utils import parse_timedelta

    return float(parse_timedelta(dask.config.get(SETTING, _WAIT_SECONDS)) or 0)


def _reason(error: Exception) -> str:
    """Without its address, which may hold a secret."""
    return " ".join(dict.fromkeys(map(str, filter(None, answer_in(error))))) or type(error).__name__


def _tell(error: Exception, seconds: float) -> None:
    """What an executor logs goes to its client and its job's page."""
    why = _reason(error)
    if (now := time.monotonic()) >= _told_at.get(why, -_TELL_SECONDS) + _TELL_SECONDS:
        _told_at[why] = now
        logger.warning("Waiting up to %g s for storage that is busy or away (%s).", seconds, why)


def _place_of(owner: Any, *args: Any) -> Any:
    """For a method of a file system, or of one of its files."""
    path = getattr(owner, "url", None) if hasattr(owner, "fs") else next(iter(args), "")
    is_web = isinstance(path, str) and path.startswith(("http://", "https://"))
    return path if is_web else getattr(owner, "fs", owner)


def _read(original: Any, owner: Any, *args: Any, **named: Any) -> Any:
    return outlast(lambda: original(owner, *args, **named), _place_of(owner, *args))


def _read_by(name: str, _: Any, file: Any, *args: Any, **named: Any) -> Any:
    """The original is bound to the coroutine of this name as it was before that was wrapped."""
    from fsspec.asyn import sync

    return sync(file.loop, getattr(file, name), *args, **named)


def _download(original: Any, web: Any, rpath: Any, lpath: Any, *args: Any, **named: Any) -> Any:
    """What has been written to an open file cannot be taken back."""
    fetch = original if hasattr(lpath, "write") else partial(_read, original)
    return fetch(web, rpath, lpath, *args, **named)


async def _set_session(original: Any, web: Any) -> Any:
    _web_sessions.add(session := await original(web))
    return session


async def _ask_web(original: Any, session: Any, method: str, url: Any, **named: Any) -> Any:
    """Each of fsspec's reads begins here, unless it waits further out to read its whole answer."""

    async def request() -> Any:
        if (answer := await original(session, method, url, **named)).status in _PASSING:
            answer.raise_for_status()
        return answer

    if _is_inner.get() or method not in ("GET", "HEAD") or session not in _web_sessions:
        return await original(session, method, url, **named)
    try:
        return await outlast(request, str(url))
    except Exception as error:
        if is_passing(error) or _is_away(error, str(url)):  # fsspec may take those for absence
            raise OSError(f"the web server is busy or away ({_reason(error)})") from error
        raise


def _call_s3(original: Any, s3: Any, method: str, *args: Any, **named: Any) -> Any:
    if hasattr(named.get("Body"), "read"):  # part of it may have been used up
        return original(s3, method, *args, **named)
    may_repeat = is_passing if method.startswith(_S3_REPEATABLE) else is_busy
    return outlast(lambda: original(s3, method, *args, **named), s3, may_repeat)


def _hear(original: Any, owner: Any, *args: Any, **named: Any) -> Any:
    return _heard(original(owner, *args, **named), _place_of(owner, *args))


_HEARING: Final = [f"HTTPFileSystem.{name}" for name in ("_cat_file", "_info")]
client_hooks: Final = Hooks(
    {
        "s3fs.core": {"S3FileSystem._call_s3": _hear},
        "fsspec.implementations.http": dict.fromkeys(_HEARING, _hear),
    },
    everywhere=False,
)


def install(answered_client: Callable[[], Collection[str]]) -> None:
    """In an executor, which is told what has ``answered`` the running graph's client."""
    global _answered_client
    _answered_client = answered_client
    s3 = [f"S3FileSystem.{name}" for name in ("_cat_file", "_lsdir")] + ["_inner_fetch"]
    web = [*_HEARING, "HTTPFile.async_fetch_range", "HTTPFile.async_fetch_all"]
    hooks: dict[str, dict[str, Any]] = {
        "s3fs.core": {**dict.fromkeys(s3, _read), "S3FileSystem._call_s3": _call_s3},
        "fsspec.implementations.http": {
            **dict.fromkeys(web, _read),
            "HTTPFile._fetch_range": partial(_read_by, "async_fetch_range"),
            "HTTPFile._fetch_all": partial(_read_by, "async_fetch_all"),
            "HTTPFileSystem._get_file": _download,
            "HTTPFileSystem.set_session": _set_session,
        },
        "aiohttp.client": {"ClientSession._request": _ask_web},
    }
    Hooks(hooks, everywhere=False).activate(True)
