"""Compile each of numbagg's kernels once for a machine, and not once in every executor.

xarray and flox hand many reductions to numbagg, which has numba compile them on first use. That
takes up to ten seconds, and a worker has an executor for every client. Machine code from one
client's process must never reach another's. So an executor only *describes* the kernel, and its
worker has that compiled by a new Python that runs no user code: ``python -c 'main()' FOLDER``.

This leans on both libraries' internals. Whatever goes wrong, the executor compiles for itself.
"""

import contextlib
import ctypes
import fcntl
import functools
import gc
import hashlib
import importlib
import itertools
import json
import os
import pickle
import signal
import stat
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, BinaryIO, Final

import msgspec

from tidegraph.library_hooks import Hooks
from tidegraph.runtime.confinement import NOWHERE, Policy, confine
from tidegraph.runtime.executor.files.recording import unrecorded

_CONFINE_SECONDS: Final = 20
_SET_PARENT_DEATH_SIGNAL: Final = 1
_POLL_SECONDS: Final = 0.05
_SILENT_POLLS: Final = 100  # after which another worker's compiler is taken to be frozen
_COMPILING: Final = ("NumbaBase.gufunc", "groupndreduce.gufunc", "ndreduce.gufunc")

AHEAD: Final = b"ahead"
"""In place of a description: put in the folder what would be too slow to compile on demand."""

_Code = dict[tuple[str, str], bytes]  # by the kind of cache, and the signature


def share(ask: Callable[[bytes], bytes | None]) -> Hooks:
    """In an executor. ``ask`` takes a kernel's description to the worker, and may get its code."""

    @functools.cache
    def hook(original: Any, owner: Any, *args: Any, **named: Any) -> Any:
        with contextlib.suppress(Exception):
            # The wrapper that divides a loop among threads cannot be cached, and changes no result.
            alone = sys.modules["numba"].config.NUMBA_NUM_THREADS == 1
            wanted = named | {"target": "cpu"} if alone else named
            if code := ask(_describe(owner, args, wanted)):
                with _caching_in(pickle.loads(code)):
                    return original(owner, *args, **wanted)
        return original(owner, *args, **named)

    hooks = Hooks({"numbagg.decorators": dict.fromkeys(_COMPILING, hook)}, everywhere=False)
    hooks.activate(True)
    return hooks


def main() -> None:
    """Read a policy and a description, and write its code. Other workers share the folder."""
    ctypes.CDLL(None).prctl(_SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
    gc.disable()  # which saves a tenth of the time, for 60 MB
    request, folder = sys.stdin.buffer.read(), sys.argv[1]
    policy, description = msgspec.msgpack.decode(request, type=tuple[Policy, bytes])
    if policy != Policy():
        os.chdir(NOWHERE)  # numba takes settings from its working folder, where tasks can write
    signal.alarm(_CONFINE_SECONDS)  # or hung checkpoint storage would hold up whoever asked
    confine(policy)
    signal.alarm(0)
    if not folder:
        sys.stdout.buffer.write(_compile(description))
    elif description == AHEAD:
        _compile_ahead(Path(folder))
    else:
        sys.stdout.buffer.write(_compile_once(Path(folder), description))


def _compile_ahead(folder: Path) -> None:
    """The kernel of medians and quantiles takes over ten times as long as any other.

    Each task that needs it would hold a slot meanwhile, so one small graph could idle them all.
    """

    def ask(description: bytes) -> bytes:
        hooks.activate(False)
        return _compile_once(folder, description)

    def compile_all() -> bytes:
        importlib.import_module("numbagg").nanmedian(sys.modules["numpy"].ones((2, 2)), axis=0)
        return b"done\n"

    hooks = share(ask)
    _make_once(folder / "ahead", compile_all, is_needed=False)


def _compile_once(folder: Path, description: bytes) -> bytes:
    path = Path(folder, hashlib.sha256(description).hexdigest())
    return _make_once(path, functools.partial(_compile, description))


@unrecorded()
def _make_once(path: Path, make: Callable[[], bytes], is_needed: bool = True) -> bytes:
    """Wait for whoever is making this file, however slowly, unless they die or are frozen.

    Beginning again beside a slow compiler would take twice as long. Each frozen one keeps its
    lock, so the rest go on to the next. One that cannot write the file marks its lock, and nobody
    waits there again.
    """
    turns = itertools.count()
    while not path.exists():
        with open(f"{path}.{next(turns)}.lock", "ab", buffering=0) as lock:
            is_ours = _take(lock, path)
            if _is_marked(lock) and not is_needed:
                return b""
            if (is_ours or _is_marked(lock)) and not path.exists():
                with _showing_life(lock):
                    _share(path, made := make(), lock)
                return made
    return path.read_bytes()


def _share(path: Path, made: bytes, lock: BinaryIO) -> None:
    draft = Path(f"{path}.{os.getpid()}-{threading.get_ident()}")
    try:
        draft.write_bytes(made)
        draft.replace(path)
    except OSError:
        with contextlib.suppress(OSError):
            os.fchmod(lock.fileno(), stat.S_IRWXU)  # which takes no room
            draft.unlink()


def _is_marked(lock: BinaryIO) -> bool:
    return bool(os.fstat(lock.fileno()).st_mode & stat.S_IXUSR)


def _take(lock: BinaryIO, path: Path) -> bool:
    silent, seen = 0, 0
    while silent < _SILENT_POLLS and not (path.exists() or _is_marked(lock)):
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        time.sleep(_POLL_SECONDS)
        touched = os.fstat(lock.fileno()).st_mtime_ns
        silent, seen = (silent + 1) * (touched == seen), touched
    return False


@contextlib.contextmanager
def _showing_life(lock: BinaryIO) -> Iterator[None]:
    def touch() -> None:
        with contextlib.suppress(OSError):
            while not over.wait(5 * _POLL_SECONDS):
                os.utime(lock.fileno())

    over = threading.Event()
    (thread := threading.Thread(target=touch, daemon=True)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def _compile(description: bytes) -> bytes:
    module, name, args, named, *_ = json.loads(description)
    if module.partition(".")[0] != "numbagg" or ".test" in module:
        raise ValueError(f"{module} has no kernels")
    owner = getattr(importlib.import_module(module), name)
    args, named = decoded(args), {key: decoded(item) for key, item in named.items()}
    if _describe(owner, args, named) != description:
        raise ValueError("the executor has other libraries or settings")
    code: _Code = {}
    with _caching_in(code):
        owner.gufunc(*args, **named)
    return pickle.dumps(code)


def _describe(owner: Any, args: tuple[Any, ...], named: dict[str, Any]) -> bytes:
    """All that decides a kernel's code."""
    import numba
    import numbagg.decorators
    from numba.core.registry import cpu_target

    function = owner.func.__code__
    return json.dumps(
        [
            owner.__module__,
            owner.__name__,
            encoded(args),
            {key: encoded(item) for key, item in named.items()},
            [function.co_code.hex(), os.stat(function.co_filename).st_mtime_ns],
            [sys.version, numba.__version__, numbagg.__version__, sys.modules["numpy"].__version__],
            sorted(numbagg.decorators._FASTMATH or ()),
            cpu_target.target_context.codegen().magic_tuple(),
            {k: repr(v) for k, v in sorted(vars(numba.config).items()) if k.isupper()},
        ]
    ).encode()


def encoded(item: Any) -> Any:
    """As JSON, since the compiler must not unpickle what an executor says."""
    import numba
    import numpy as np

    if isinstance(item, tuple):
        return list(map(encoded, item))
    if isinstance(item, numba.core.typing.Signature):
        return {"signature": encoded((item.return_type, *item.args))}
    if isinstance(item, numba.types.Array):
        return {"array": [str(item.dtype), item.ndim, item.layout, not item.mutable]}
    if isinstance(item, numba.types.BaseAnonymousTuple):
        return {"tuple": encoded(tuple(item.types))}
    if isinstance(item, numba.types.Omitted):
        return {"omitted": encoded(item.value)}
    if isinstance(item, numba.types.Type):
        return {"number": str(item)}
    return {"dtype": item.str} if isinstance(item, np.dtype) else item


def decoded(item: Any) -> Any:
    import numba
    import numpy as np

    match item:
        case list():
            return tuple(map(decoded, item))
        case {"signature": parts}:
            return numba.core.typing.signature(*decoded(parts))
        case {"array": [number, dimensions, layout, read_only]}:
            return numba.types.Array(decoded({"number": number}), dimensions, layout, read_only)
        case {"tuple": parts}:
            return numba.types.Tuple(decoded(parts))
        case {"omitted": value}:
            return numba.types.Omitted(decoded(value))
        case {"number": "none" | "unicode_type" as name}:
            return getattr(numba.types, name)
        case {"number": name}:
            return numba.from_dtype(np.dtype(name))
        case {"dtype": name}:
            return np.dtype(name)
    return item


@contextlib.contextmanager
def _caching_in(code: _Code) -> Iterator[None]:
    """Numba's own cache is in files, which any task could change."""
    import numba
    from numba.core import caching, compiler_lock, serialize
    from numba.np.ufunc import ufuncbuilder, wrappers

    class Cache:
        def __init__(self, kind: Any, py_func: Any) -> None:
            self._name = kind.__name__
            self._kind = kind.__new__(kind)  # without looking for a folder

        def load_overload(self, signature: Any, context: Any) -> Any:
            context.refresh()
            data = code.get((self._name, str(signature)))
            return data and self._kind.rebuild(context, pickle.loads(data))

        def save_overload(self, signature: Any, compiled: Any) -> None:
            if not getattr(compiled, "library", compiled).has_dynamic_globals:
                code[self._name, str(signature)] = serialize.dumps(self._kind.reduce(compiled))

    functions = functools.partial(Cache, caching.CompileResultCacheImpl)
    libraries = functools.partial(Cache, wrappers.GufWrapperCache._impl_class)
    with (
        compiler_lock.global_compiler_lock,
        _replacing(numba, "guvectorize", functools.partial(numba.guvectorize, cache=True)),
        _replacing(ufuncbuilder, "FunctionCache", functions),
        _replacing(wrappers, "GufWrapperCache", libraries),
    ):
        yield


@contextlib.contextmanager
def _replacing(module: Any, name: str, value: Any) -> Iterator[None]:
    original = getattr(module, name)
    setattr(module, name, value)
    try:
        yield
    finally:
        setattr(module, name, original)
