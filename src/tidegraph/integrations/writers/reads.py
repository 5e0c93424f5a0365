"""Make what reads a target wait for this process's graphs that are still writing it.

Nothing marks a task as a reader. So, only while there are such graphs, a new one is searched for
Zarr arrays, and for text that names a target, its folder, or a pattern in that folder. A read
that this misses is refused where it happens: see ``integrations.in_executor.early_reads``.
"""

import contextlib
import functools
import io
import os
import pickletools
import posixpath
import re
import sys
import zlib
from collections.abc import Iterable, Iterator
from itertools import chain, islice, takewhile
from pathlib import PurePath
from types import BuiltinFunctionType, FunctionType
from typing import Any, Final

from tidegraph.graph.recipes.known_code import is_known
from tidegraph.integrations.writers.file_writes import FileWrites
from tidegraph.integrations.writers.zarr import zarr_identity
from tidegraph.protocol.targets import Box, meet
from tidegraph.usercode.environment import Unfinished
from tidegraph.writes import addresses, claims, durability
from tidegraph.writes.referents import held_by

_PATTERN: Final = re.compile(r"[*?\[]")
_IN_NO_PATH: Final = re.compile(r"[\0\ud800-\udc7f\udd00-\udfff]")  # other surrogates are bytes
_OF_FRAMES: Final = re.compile(r"dask\.((?!.*\.io\b)|.*_expr\.io\.io$)|pandas\.core|pyarrow\.lib")
_OPENS: Final = re.compile("read|open|load|file|stream|memory_map", re.IGNORECASE)
_SHORT_TEXT: Final = re.compile(
    rb"[\x8cuzZ\xfa\xda](?=([^\0])(?:\0\0\0)?([^\0-\x1f]{1,255}))"
)  # and its length
_FRAMED: Final = re.compile(rb"\x80\x05\x95....\0{4}", re.DOTALL)  # how a pickle starts
_LONGEST_PATH: Final = 4096
_MOST_NAMES: Final = 64
_MOST_LISTED: Final = 10_000


def await_writers_of(places: Iterable[Any], file_system: Any = None) -> None:
    """Each is a path, a URL or a pattern, or a list of them. Anything else is passed over."""
    if earlier := claims.under_way():
        flat = [x for own in places for x in (own if isinstance(own, list | tuple) else [own])]
        texts = [os.fsdecode(x) for x in flat if isinstance(x, str | os.PathLike) and x]
        folders = tuple(f"{_address(text, file_system)}/" for text in texts)
        below = [x for x in earlier if any(f"{own}/".startswith(folders) for own in x.addresses)]
        claims.await_end(below + [x for x in earlier if any(map(x.covers, folders))])


def writers_of_array(array: Any, unless_in: str = "") -> list[claims.Claims]:
    earlier = [x for x in claims.under_way() if _address_of_array(array) in x.addresses]
    is_exempt = earlier and unless_in and _address_of_array(array).startswith(f"{unless_in}/")
    return [] if is_exempt else earlier


def await_writers_within(holders: Iterable[Any]) -> None:
    """Those of the Zarr arrays that these hold."""
    arrays = filter(zarr_identity.is_zarr, held_by(holders)) if claims.under_way() else ()
    claims.await_end([x for array in arrays for x in writers_of_array(array)])


def unfinished(besides: Iterable[claims.Claims]) -> tuple[Unfinished, ...]:
    """What a new graph must not read, given its own claims or those that it awaits.

    It may read their targets, apart from another's region that they do not meet.
    """
    if not (earlier := claims.under_way()):
        return ()
    allowed: dict[str, Box] = {}
    for x in (besides := set(besides)):
        allowed |= {address: [] for address in x.addresses} | x.regions
    found = []
    for x in (x for x in earlier if x not in besides):
        regions = x.regions
        met = {a for a in x.addresses & allowed.keys() if meet(regions.get(a, []), allowed[a])}
        if listed := os.fsencode("\0".join(sorted(x.addresses - met))):
            boxes = tuple((os.fsencode(a), (*box,)) for a, box in regions.items() if a in allowed)
            fences = () if x.has_unfenced else (*map(os.fsencode, chain(*x.by_folder.items())),)
            found.append(Unfinished("", zlib.compress(listed, 1), False, boxes, fences))
    return tuple(found)


def await_earlier_writers(graph: Any, own: FileWrites | None, opaque: tuple[type, ...]) -> None:
    """What the graph only writes is left to its turn, so that regions can be written at once."""
    claims.await_end(earlier_writers(graph, own, opaque))


def writers_before_retry(
    own: claims.Claims | None, pickles: Iterable[bytes]
) -> list[claims.Claims]:
    """As at first, what a job only writes is left to its turn."""
    written = own.addresses if own is not None and own.only_writes else set()
    return writers_named_in(pickles, [x for x in claims.under_way() if not x.addresses <= written])


def writers_named_in(pickles: Iterable[bytes], among: list[claims.Claims]) -> list[claims.Claims]:
    """Some may be named only by chance. No more is drawn than it takes to tell."""
    unnamed, named, rest = {x: _naming(x.addresses) for x in among}, [], iter(pickles)
    links = _Links()
    while unnamed and (text := next(rest, None)) is not None:
        linked = b"\0".join(_behind_links(text, links))
        named += [x for x in unnamed if unnamed[x].search(text) or unnamed[x].search(linked)]
        unnamed = {x: unnamed[x] for x in claims.under_way() if x in unnamed and x not in named}
    return named


def _behind_links(data: bytes, links: "_Links") -> Iterator[bytes]:
    """Where the texts in a pickle or a recipe lead."""
    found = islice(_SHORT_TEXT.finditer(data), _MOST_LISTED)
    texts = {os.fsdecode(x[2][: ord(x[1])]) for x in found if len(x[2]) >= ord(x[1])}
    file = io.BytesIO(data)
    for start in _FRAMED.finditer(data):
        file.seek(start.start())
        with contextlib.suppress(ValueError, IndexError):  # it only looked like a pickle
            texts.update(_joined_parts(file))
    return (os.fsencode(_address(x)) for x in texts if links.are_on_the_way_to(x))


def _joined_parts(pickled: io.BytesIO) -> Iterator[str]:
    """Its texts, also joined to those before them: a ``Path`` may be pickled part by part."""
    memo, last, parts = list[str](), "", ""
    for code, argument, _ in pickletools.genops(pickled):
        if code.name == "MEMOIZE":
            memo.append(last)
            continue
        last = str(argument) if code.name == "SHORT_BINUNICODE" else ""
        if code.name.endswith("BINGET") and isinstance(argument, int):
            last = memo[argument]
        is_part = last and not _IN_NO_PATH.search(last)
        if parts := posixpath.join(parts, last)[:_LONGEST_PATH] if is_part else "":
            yield from (last, parts) if len(parts) < _LONGEST_PATH else (last,)


def _naming(targets: set[str]) -> re.Pattern[bytes]:
    """Finds the last part of a target's name, or of its folder's unless another file's follows."""
    folders = set(map(posixpath.dirname, targets))
    stores = {x for folder in folders for x in takewhile(_is_zarr, _from_here_up(folder))}
    whole = stores | {x for x in targets if posixpath.dirname(x) not in stores}
    whole = whole if len(whole) <= _MOST_NAMES else stores | folders
    ways = [re.escape(os.fsencode(x)) for x in set(map(posixpath.basename, whole))]
    for name in (os.fsencode(posixpath.basename(x)) for x in folders - stores):
        start, name = re.escape(bytes([len(name) % 256])), re.escape(name)
        ways += rb"[/\0%b]%b(?!/)" % (start, name), rb"%b/(?![\w.-]{2,}+(?![*?\[]))" % name
    in_arrays = set(map(posixpath.basename, whole | folders))
    ways += (re.escape(x.encode("utf-32-le", "surrogatepass")) for x in in_arrays)
    return re.compile(b"|".join(ways))


def _from_here_up(folder: str) -> list[str]:
    return [x for x in (folder, *addresses.above(folder)) if "/" in x]


def earlier_writers(
    graph: Any, own: FileWrites | None, opaque: tuple[type, ...]
) -> list[claims.Claims]:
    earlier = claims.under_way()
    if not (earlier or (own and own.has_regions and not own.claims.appends)):  # for its retry
        return []
    written = {x: _with_folders(x.addresses) for x in earlier}
    endings = {posixpath.basename(name) for names in written.values() for name in names}
    ours = _with_folders(own.claims.addresses) if own else set()
    endings.update(map(posixpath.basename, ours))
    trees = {name for x in earlier for name in x.tree_names}
    read, named, texts, links = set(), set[str](), set[str](), _Links()
    listed, may_open = set[str](), False  # a word among data is a path only to code that opens it
    for item in held_by([graph], opaque):
        if isinstance(item, str) or (isinstance(item, os.PathLike) and (item := str(item))):
            texts.add(str.__str__(item))
        elif zarr_identity.is_zarr(item):
            read.add(_address_of_array(item))
        else:
            listed.update(_texts_in(item))
            may_open = may_open or _may_open(item)
    for text in texts | {x for x in listed if may_open or "/" in x}:
        is_path = len(text) < _LONGEST_PATH and not _IN_NO_PATH.search(text)
        if is_path and (_may_name(text, endings, trees) or links.are_on_the_way_to(text)):
            named.add(_address(text))
    read |= named
    if own is not None:
        # A graph names its own Zarr targets by their handles, so any text that does is a read.
        stores = filter(_is_zarr, named & ours) if own.claims.has_zarr else ()
        also = {*map(_address_of_array, own.also_read), *stores}
        read, own.claims.only_writes = read - ours | also, not also
    return [x for x in earlier if read & written[x] or any(map(x.covers, read))]


def _is_zarr(address: str) -> bool:
    """And not just the folder that a store is in."""
    marks = (os.path.join(address, name) for name in durability.METADATA)
    return not addresses.is_local(address) or any(map(os.path.exists, marks))


def _address_of_array(array: Any) -> str:
    return addresses.of(zarr_identity.local_folder(array) or zarr_identity.address(array))


def _may_open(item: Any) -> bool:
    if not isinstance(item, type | FunctionType | BuiltinFunctionType):
        return False
    home = item.__globals__.get("__name__") if type(item) is FunctionType else item.__module__
    is_of_frames = _OF_FRAMES.match(str(home)) and not _OPENS.search(item.__name__)
    return not (is_of_frames or is_known(item))


def _texts_in(item: Any) -> list[str]:
    """Of a short array, which may list files. The collector does not see into those."""
    found = []
    if type(item) is getattr(sys.modules.get("numpy"), "ndarray", None):
        if item.dtype.kind in "OUT" and item.size <= _MOST_LISTED:
            found = item.ravel().tolist()
    elif type(item) is getattr(sys.modules.get("pyarrow"), "ChunkedArray", None):
        is_text = str(item.type) in ("string", "large_string")
        found = item.to_pylist() if is_text and len(item) <= _MOST_LISTED else []
    return [str(x) for x in found if type(x) is str or isinstance(x, PurePath)]


class _Links:
    """Symbolic ones, such as ``latest``. Text without a slash takes no look of its own."""

    def __init__(self) -> None:
        self._is_in: dict[str, bool | None] = {}  # by folder, with None if there is no such

    @functools.cached_property
    def _here(self) -> set[str]:
        with contextlib.suppress(OSError), os.scandir() as entries:
            return {entry.name for entry in entries if entry.is_symlink()}
        return set()

    def are_on_the_way_to(self, text: str) -> bool:
        if "/" not in text:
            return text in self._here
        folder = os.path.dirname(path := _before_pattern(text).rstrip("/")) or "."
        if folder not in self._is_in:
            self._is_in[folder] = None
            with contextlib.suppress(OSError, ValueError):
                real = os.path.realpath(folder, strict=True)
                self._is_in[folder] = real != os.path.abspath(folder)
        return self._is_in[folder] is not None and (self._is_in[folder] or os.path.islink(path))


def _may_name(text: str, endings: set[str], trees: set[str]) -> bool:
    """A quick test, which spares most text a look at the disk."""
    parts = _before_pattern(text).rstrip("/").split("/")
    return parts[-1] in endings or not trees.isdisjoint(parts)


def _address(text: str, file_system: Any = None) -> str:
    if text.startswith("sql:/"):
        return text
    return addresses.of(_before_pattern(text) or ".", file_system)


def _before_pattern(text: str) -> str:
    found = _PATTERN.search(text)
    return posixpath.dirname(text[: found.start()]) if found else text


def _with_folders(names: set[str]) -> set[str]:
    return names | set(map(posixpath.dirname, names))
