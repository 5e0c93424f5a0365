"""Keep a cluster's state and storage when its file is deleted, and new credentials are made."""

import contextlib
import logging
import os
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tidegraph.net.auth.clusterfile import ClusterFile, private_folder, write_private
from tidegraph.net.auth.seals import Seals
from tidegraph.runtime.scheduler.state.ledger import Ledger

logger = logging.getLogger(__name__)


def inherit(cluster_file: Path, cluster: ClusterFile, *, is_new: bool) -> ClusterFile:
    """A file that was only mislaid, and is back, inherits from the one that stood in for it."""
    last, own = _noted(cluster_file), cluster.seals
    if last is None or last.packs[:1] == own.packs[:1]:
        return cluster
    if not (is_new or last.state_name == own.state_name):
        return cluster
    logger.warning("the credentials have changed, so every cluster file must be issued anew")
    return replace(cluster, inherited=own.after(last, cluster.epoch))


def settle(cluster_file: Path, cluster: ClusterFile, ledger: Ledger | None) -> ClusterFile:
    """Former keys may have leaked, so they go once no graph is old enough to need them."""
    graphs = ledger.jobs() if ledger else ()
    seals = cluster.seals
    if seals.packs[1:] and all(graph.epoch >= seals.renewed for graph in graphs):
        cluster = replace(cluster, inherited=seals.without_former_keys())
    if _noted(cluster_file) != cluster.seals:
        with contextlib.suppress(OSError):  # the mirror may be standing in for this very disk
            write_private(_path(cluster_file), cluster.seals)
    return cluster


def _path(cluster_file: Path) -> Path:
    return private_folder(cluster_file) / "seals.json"


def _noted(cluster_file: Path) -> Seals | None:
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        if (path := _path(cluster_file)).stat().st_uid == os.getuid():
            return msgspec.json.decode(path.read_bytes(), type=Seals)
    return None
