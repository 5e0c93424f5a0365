"""Keep a cluster's state and storage when its file is deleted, and new credentials are made."""

import contextlib
import logging
import os
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tidegraph.net.auth.clusterfile import ClusterFile, private_folder, write_private
from tidegraph.net.auth.seals import Seals
from tidegraph.runtime.scheduler.state.files import About, read_about
from tidegraph.runtime.scheduler.state.folder import StateError, StateFolder
from tidegraph.runtime.scheduler.state.ledger import Ledger
from tidegraph.runtime.scheduler.state.recovery import has_signed
from tidegraph.runtime.scheduler.state.register import Register

logger = logging.getLogger(__name__)


def inherit(
    cluster_file: Path, cluster: ClusterFile, folder: StateFolder | None, *, is_new: bool
) -> ClusterFile:
    """A file that was only mislaid, and is back, inherits from the one that stood in for it."""
    last, own = _noted(cluster_file), cluster.seals
    if last is None and is_new and folder is not None:
        last = _without_keys(cluster_file, cluster, folder)
    if last is None or last.packs[:1] == own.packs[:1]:
        return cluster
    if not (is_new or last.state_name == own.state_name):
        return cluster
    logger.warning("the credentials have changed, so every cluster file must be issued anew")
    return replace(cluster, inherited=own.after(last, cluster.epoch))


def _without_keys(cluster_file: Path, cluster: ClusterFile, folder: StateFolder) -> Seals | None:
    """The names of a state whose release, 0.2.0 or earlier, kept its seals only in that file."""
    register, latest, root = Register.read(cluster_file), folder.latest(), folder.root.resolve()
    is_own = root.is_relative_to(private_folder(cluster_file).resolve()) or any(
        Path(site.path) == root for site in register.sites
    )
    about = read_about(latest[1], About.of(cluster)) if latest and is_own else None
    if latest is None or about is None:
        return None
    if os.path.abspath(cluster_file) not in register.given_up and has_signed(latest[1], about):
        raise StateError(
            f"{cluster_file} is missing, and only its key can vouch for the results and "
            f"checkpoints of the state in {folder.root}. Put it back for one start, after which "
            f"it may be replaced. If it is gone for good, run `tidegraph give-up {cluster_file}`: "
            "those are then made again where that is possible"
        )
    roots = (Path(site.path).name.partition("tidegraph-") for site in register.sites)
    storage = next((name for before, _, name in roots if not before), cluster.seals.storage_name)
    return Seals((), (), about.cluster, storage)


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
