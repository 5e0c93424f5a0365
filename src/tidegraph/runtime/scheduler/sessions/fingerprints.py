"""Serve a graph's fingerprints as a blob, for ``executor.old_fingerprints``."""

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.protocol.wire import PIECE_BYTES, BlobPiece, PullBlob
from tidegraph.runtime.scheduler.storage.spools import missing_piece


def piece(core: SchedulerCore, pull: PullBlob) -> BlobPiece:
    """A uint64 for each task: what it gave, or what it must give again after a rollback."""
    if (g := core.graphs.get(pull.graph)) is None or pull.offset < 0:
        return missing_piece(pull)
    width = g.fingerprint.itemsize
    first = pull.offset // width
    marks = g.fingerprint[first : first + PIECE_BYTES // width]
    for task, (mark, _) in g.lending.doubted.items():
        if 0 <= task - first < len(marks):
            marks[task - first] = mark
    return BlobPiece(g.id, pull.blob, pull.offset, width * len(g.fingerprint), marks.tobytes())
