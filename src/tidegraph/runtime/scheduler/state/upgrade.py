"""Replace an earlier release's files by this one's, so that a crash leaves one or the other.

The new files have names that the earlier release ignores. Replacing ``about.json`` decides.
"""

from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Final

import msgspec

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.eventlog import snapshots
from tidegraph.net.auth.clusterfile import write_private
from tidegraph.runtime.scheduler.state import files
from tidegraph.runtime.scheduler.state.folder import sync_path
from tidegraph.runtime.scheduler.state.ledger import GraphEntry, Ledger

_DRAFT: Final = "upgraded"


def _drafts(version: int) -> str:
    """A release finishes those of its own format, so it must not find a later one's."""
    return _DRAFT if version < 5 else f"{_DRAFT}{version}"


def rewrite(
    state: Path,
    ours: files.About,
    core: SchedulerCore,
    ledger: Ledger,
    user_data: Iterable[tuple[GraphEntry, Sequence[object]]],
) -> files.LogFile:
    """Gives the new snapshot's log. ``user_data`` follows whatever each graph has ``filed``."""
    for abandoned in state.glob(f"{_DRAFT}*"):
        abandoned.unlink()
    # A number is skipped, so that the new log does not seem to carry on from the old.
    number = 2 + max(n for kind in ("log", "snapshot", "spare") for n in files.numbers(state, kind))
    epoch, steps = max(ledger.steps.items())
    for graph, messages in user_data:
        path = files.user_data_path(state, graph.id, number)
        files.file_user_data({path: messages}, epoch, steps)
        graph.filed = graph.filed | {number: len(messages)}
        graph.messages = sum(graph.filed.values())
    draft = state / f"{_drafts(ours.version)}-{number}"
    snapshots.wait(snapshots.start((core, msgspec.msgpack.encode(ledger)), draft))
    sync_path(draft)
    log = files.write_empty_log(state, number, epoch)
    sync_path(state)
    write_private(state / files.ABOUT, ours, make_folder=False)
    finish(state, ours)
    files.remove_unneeded(state, number, ledger.graphs)
    return log


def finish(state: Path, about: files.About) -> None:
    """Once ``about.json`` is that of the release which upgraded it."""
    for number in files.numbers(state, drafts := _drafts(about.version)):
        (state / f"{drafts}-{number}").rename(files.snapshot_path(state, number))
        sync_path(state)
