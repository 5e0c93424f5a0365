"""Where an analyst's own modules are found, and libraries' settings, for one graph and no other.

A client sends ``pack_preamble(recipes_preamble, environment)`` as its graph's ``Preamble``.
"""

import functools
import importlib
import sys
from typing import Final, NamedTuple

import msgspec

from tidegraph.errors import PythonMismatch
from tidegraph.filesystem.fencing import Fences
from tidegraph.usercode.sources import Version, version_of
from tidegraph.version import PYTHON, versions_in

MODULES_BLOB: Final = 1
"""The id of the blob that holds shipped modules, as a zip file."""

VALUES_BLOB: Final = 5
"""And of the one that holds the ``Image``'s plan."""

AND_MORE: Final = b"/"
"""Among the names ``beside`` shipped modules: there were too many to list."""

_AMENDMENT: Final = b"+"
_SEARCHED: Final = tuple(sys.path)  # in an executor, before any graph has added to it


class Own(NamedTuple):
    """The virtual or conda environment that a client's tasks run in, in place of the workers'."""

    prefix: str
    versions: dict[str, str]  # as ``survey`` found them; none for the graph that calls it


class Unfinished(NamedTuple):
    """An earlier graph of the same process, which was still writing when this one was made."""

    fence: str  # this and ``is_concealed`` keep the places of fields that stored graphs have
    targets: bytes  # their addresses, joined by zero bytes and compressed
    is_concealed: bool = False
    regions: tuple[tuple[bytes, tuple[tuple[int, int], ...]], ...] = ()  # with a ``Box`` each
    # Each folder and then its fence, to show when the graph has ended. Empty if a target has none.
    fences: tuple[bytes, ...] = ()


class Image(NamedTuple):
    """The analyst's own modules, as the script has them: see ``values.imaging.images``."""

    digest: bytes  # none if the graph has no use for them, and so has only their names
    names: str  # with spaces between
    set_up: str = ""  # likewise, those that have a ``__tidegraph_setup__``
    is_per_graph: bool = False  # it holds classes of the script, which each graph has copies of
    plan: bytes = b""  # until it is moved to ``VALUES_BLOB``
    blobs: tuple[tuple[bytes, bytes], ...] = ()  # with their digests, until they are moved too
    drawn: tuple[tuple[str, str], ...] = ()  # see ``client.own_modules.drawn_names``


class ModuleState(NamedTuple):
    """One such module, in a job that an earlier release saved: see ``own_modules.old_modules``."""

    name: str
    number: int
    source: int  # a checksum of what the script imported
    packed: bytes
    apart: bytes = b""
    offset: int = 0


class Disk(NamedTuple):
    """Storage of the client's own machine: see ``client.own_disks``."""

    folder: str
    names: tuple[bytes, ...]  # at its top, or only ``AND_MORE``
    kind: str  # "served" by NFS, a "disk", a "top" of the root, or the working or home "folder"


class Logs(msgspec.Struct, array_like=True, frozen=True):
    """Levels, by the names of loggers. The root's is blank."""

    forwarded: tuple[tuple[str, int], ...] = ()  # the least that is sent to the client
    levels: tuple[tuple[str, int], ...] = ()  # of those loggers in the client, and of any below


class Environment(msgspec.Struct, array_like=True, frozen=True):
    paths: tuple[str, ...] = ()  # absolute folders or zip files, for workers that can see them
    cwd: str = ""  # where tasks run, so that relative paths mean what they do to the client
    modules: str = ""  # a digest of ``MODULES_BLOB``, if there is one; it is searched first
    order: tuple[str, ...] = ()  # the client's whole search path, if ``paths`` are among it
    settings: bytes = b""  # of Dask and other libraries, from ``settings.capture``
    fences: Fences | None = None
    homes: tuple[tuple[str, str], ...] = ()  # modules, with folders that are no longer found first
    classes: tuple[bytes, ...] = ()  # encoded, that have changed since the data it reads was made
    client: str = ""  # unlike any other client's, so that what its tasks make is too
    edition: str = ""  # of the modules in ``paths``: see ``sources``
    cleared: tuple[tuple[str, str, int], ...] = ()  # only from an earlier release, and not used
    heirs: tuple[tuple[str, str, tuple[str, ...]], ...] = ()  # see ``values.subclass_lists``
    unfinished: tuple[Unfinished, ...] = ()
    libraries: str = ""  # that its code names, with spaces between: see ``worker.forking``
    packages: str = ""  # that the client has imported, with spaces between: see ``worker.warming``
    globals: bytes = b""  # from ``values.roll_calls``
    logs: Logs = Logs()
    own: Own | None = None
    steady: bool = False  # unless 0.2.0 sent it
    states: tuple[ModuleState, ...] = ()  # only from an earlier release
    variables: tuple[
        bytes, ...
    ] = ()  # from ``surroundings.listed``, since workers unpickle nothing
    beside: tuple[bytes, ...] = ()  # names in the folders from which ``modules`` were shipped
    image: Image | None = None
    mounts: tuple[tuple[str, str], ...] = ()  # the client's, if they are compared: ``views``
    disks: tuple[Disk, ...] = ()  # likewise
    shipped_from: tuple[bytes, ...] = ()  # the folders that ``beside`` is of
    release: str = ""  # that sent it, from 0.5.0: see ``executor.old_fingerprints``
    servers: tuple[str, ...] = ()  # that have answered the client: see ``storage_errors``
    submissions: bytes = b""  # 8 bytes a task, compressed: see ``submission_numbers``


def survey() -> dict[str, str]:
    """A client's first task in its own environment. An executor starts without these libraries."""
    for name in ("dask", "fsspec", "numpy", "tblib"):
        importlib.import_module(name)
    return installed_versions()


def installed_versions() -> dict[str, str]:
    return _versions_at(tuple(map(version_of, _SEARCHED)))


@functools.lru_cache(maxsize=1)
def _versions_at(_stamps: tuple[Version, ...]) -> dict[str, str]:
    return versions_in(_SEARCHED)


def pack_preamble(recipes_preamble: bytes, environment: Environment) -> bytes:
    return for_this_python(msgspec.msgpack.encode((recipes_preamble, environment)))


def unpack_preamble(data: bytes) -> tuple[bytes, Environment]:
    """Raises ``PythonMismatch`` if the graph's code is not for this Python."""
    amendments = []
    while data.startswith(_AMENDMENT):
        line, _, data = data.partition(b"\n")
        amendments.append(bytes.fromhex(line[1:].decode()))
    data = checked_for_this_python(data, "the graph", "its executor")
    preamble, environment = msgspec.msgpack.decode(data, type=tuple[bytes, Environment])
    for latest in amendments[:1]:
        unfinished = msgspec.msgpack.decode(latest, type=tuple[Unfinished, ...])
        environment = msgspec.structs.replace(environment, unfinished=unfinished)
    return preamble, environment


def pack_amendment(unfinished: tuple[Unfinished, ...]) -> bytes:
    """For a retry. The scheduler puts it in front of the graph's preamble."""
    return _AMENDMENT + msgspec.msgpack.encode(unfinished).hex().encode() + b"\n"


def for_this_python(data: bytes) -> bytes:
    """Label data that may hold bytecode, which would crash any other Python that ran it."""
    return PYTHON.encode() + b"\n" + data


def checked_for_this_python(labelled: bytes, what: str, reader: str) -> bytes:
    label, _, data = labelled.partition(b"\n")
    if (theirs := label.decode()) != PYTHON:
        raise PythonMismatch(
            f"{what} was made by {theirs}, and {reader} runs {PYTHON}; they must be the same"
        )
    return data
