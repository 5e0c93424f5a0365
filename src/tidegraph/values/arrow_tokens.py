"""Send a column of Arrow's so that Dask would give its copy the token of the original.

A persisted frame is named after its partitions, and that name seeds ``set_index``. Dask's token of
such a column covers each chunk, and the whole of each buffer that the chunk is a slice of. A copy
has only its own rows. So it keeps its chunks, and a buffer that is not all of the original ends
with a *seal*, which holds the original's digest. Arrow allows a buffer to be longer than its rows,
so the seal lasts just as the original would: through every slice, and until the rows are copied.

It costs a digest of whatever is sliced, so only graphs that persist a frame do it.
"""

# mypy: allow-untyped-calls

import contextlib
import functools
import sys
import weakref
from collections.abc import Iterator
from contextvars import ContextVar
from typing import Any, Final

are_kept: Final = ContextVar("are_kept", default=False)
_reads_seals: Final = ContextVar("reads_seals", default=False)

_MARK: Final = bytes.fromhex("8f1d5ab0c47e2963d1b8047fe95c3a620b7dc6e1549fa238")
_DIGEST: Final = 40  # characters, for the longest of Dask's hashes
_SEAL: Final = _DIGEST + len(_MARK)

_digests: Final[dict[tuple[int, int], tuple[str, Any]]] = {}
"""By address and size, each with a weak reference to a column that keeps that memory."""


@contextlib.contextmanager
def keeping(wanted: bool = True) -> Iterator[None]:
    before = are_kept.set(wanted)
    try:
        yield
    finally:
        are_kept.reset(before)


def reduce_column(column: Any) -> Any:
    """For one of pandas' arrays of Arrow's, whose own pickle would join the chunks."""
    whole = column._pa_array
    chunks = [_sealed_copy(chunk, whole) for chunk in whole.chunks]
    state = {"_pa_array": sys.modules["pyarrow"].chunked_array(chunks, whole.type), "_cache": {}}
    return rebuild, (type(column), vars(column) | state)


def rebuild(kind: type, state: dict[str, Any]) -> Any:
    column: Any = object.__new__(kind)
    vars(column).update(state)
    return column


def _sealed_copy(chunk: Any, whole: Any) -> Any:
    copy, originals = _copy_of(chunk), chunk.buffers()
    if len(copy.buffers()) != len(originals):
        return copy
    if not chunk.null_count:
        originals[0] = None  # as it is to Dask
    restore, (layout,) = copy.__reduce__()
    return restore(_sealed_layout(layout, iter(originals), whole))


def _copy_of(chunk: Any) -> Any:
    """What Arrow computes from it has its bitmap of nulls, or a part or a copy of that.

    Which, depends on where it begins within a byte, and a part ends with the bits of later rows.
    """
    pyarrow = sys.modules["pyarrow"]
    kind, bitmap = chunk.type, chunk.buffers()[0]
    if not chunk.null_count or bitmap is None or kind.num_fields or hasattr(kind, "value_type"):
        return pyarrow.concat_arrays([chunk])
    lead = min(chunk.offset, 8 + chunk.offset % 8)
    copy = pyarrow.concat_arrays([pyarrow.nulls(lead, kind), chunk])
    bits = bitmap.slice((chunk.offset - lead) // 8, -(-len(copy) // 8))
    buffers = [_joined(bits), *copy.buffers()[1:]]
    return pyarrow.Array.from_buffers(kind, len(chunk), buffers, chunk.null_count, lead)


def _sealed_layout(layout: Any, originals: Iterator[Any], whole: Any) -> Any:
    kind, length, nulls, offset, buffers, children, *rest = layout
    theirs = [next(originals) for _ in buffers]
    if buffers[0] is None and theirs[0] is not None:  # a child with a bitmap but no nulls
        ones = ((1 << length) - 1).to_bytes(-(-length // 8), "little")
        buffers = [_joined(ones), *buffers[1:]]
    if theirs[0] is not None:
        nulls = -1  # unknown, since Arrow drops a bitmap that it knows to have none
    buffers = [_sealed(*pair, whole) for pair in zip(buffers, theirs, strict=True)]
    children = [_sealed_layout(child, originals, whole) for child in children]
    return kind, length, nulls, offset, buffers, children, *rest


def _sealed(buffer: Any, original: Any, whole: Any) -> Any:
    if buffer is None or original is None or buffer.equals(original):
        return buffer
    seal = _digest_of(original, whole).encode().ljust(_DIGEST) + _MARK
    return _joined(buffer, seal)


def _joined(*parts: Any) -> Any:
    """Writable, as Arrow's own copies are, since that shows in a pickle."""
    return sys.modules["pyarrow"].py_buffer(bytearray().join(parts))


def _digest_of(buffer: Any, whole: Any) -> str:
    """The partitions of one table are slices of the same buffers, which are digested once."""
    from dask.hashing import hash_buffer_hex

    if (digest := _in_seal(buffer)) is not None:
        return digest
    place = buffer.address, buffer.size
    if (known := _digests.get(place)) is None or known[1]() is None:
        keeper = weakref.ref(whole, lambda _: _digests.pop(place, None))
        known = _digests[place] = hash_buffer_hex(buffer), keeper
    return known[0]


def is_sealed(buffer: Any) -> bool:
    return _in_seal(buffer) is not None


def _in_seal(buffer: Any) -> str | None:
    seal = buffer.slice(max(0, buffer.size - _SEAL)).to_pybytes()
    return seal[:_DIGEST].decode().rstrip() if seal[_DIGEST:] == _MARK else None


def normalized(value: Any) -> Any:
    """What Dask would make its token of, had no part of it travelled."""
    from dask.tokenize import normalize_token

    _teach(normalize_token)
    before = _reads_seals.set(True)
    try:
        return normalize_token(value)
    finally:
        _reads_seals.reset(before)


@functools.cache
def _teach(normalize_token: Any) -> None:
    import pyarrow  # which Dask's dataframes need too

    original = normalize_token.dispatch(pyarrow.Buffer)

    def normalize_buffer(buffer: Any) -> Any:
        digest = _in_seal(buffer) if _reads_seals.get() else None
        return original(buffer) if digest is None else ("pa.Buffer", digest)

    normalize_token.register(pyarrow.Buffer, normalize_buffer)
