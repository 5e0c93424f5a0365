"""Choose the folders that a worker's tasks may use: software to read, and data to write too.

Where one lies inside another, the innermost prevails. Whatever is in neither is refused.
"""

import contextlib
import logging
import os
import sys
import sysconfig
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Final, NamedTuple

from msgspec.structs import replace

from tidegraph.filesystem.mounts import mount_table
from tidegraph.net.spawn import working_folder
from tidegraph.runtime.confinement import TEMPORARY, Policy
from tidegraph.runtime.confinement.paths import (
    all_but,
    folders_above,
    is_within,
    links_in,
    real_path,
    seeming_names,
)
from tidegraph.runtime.worker.config import WorkerConfig

logger = logging.getLogger(__name__)

_USUAL_DATA: Final = (
    *("/data", "/scratch", "/work", "/project", "/projects", "/shared"),
    *("/mnt", "/media", "/nfs", "/lustre", "/gpfs"),
)
_SYSTEM: Final = (
    *("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/opt", "/etc", "/sys"),
    *("/nix/store", "/snap", "/apps", "/sw", "/software", "/cvmfs"),
    *("/etc/resolv.conf", "/var/lib/sss/mc", "/var/cache/fontconfig"),
    *("/proc/sys", "/proc/sysrq-trigger", "~/.config/dask", "~/.config/fsspec", "~/.config/zarr"),
)
_MOST_PARTS: Final = 256  # mounts that show only a part of their disk
_OTHERS: Final = "tidegraph-cache-", "tidegraph-sources-"  # of which there can be thousands
_SEARCH_PATHS: Final = "PATH", "LD_LIBRARY_PATH", "CONDA_PREFIX", "DASK_CONFIG"


class Allowance(NamedTuple):
    policy: Policy
    needed: set[str]  # the data folders that were named, or are usual, and so are never hidden
    alterable: list[str]  # where tasks can leave something that is run, all the same


def allow(means: Policy, config: WorkerConfig) -> Allowance:
    home, declared = real_path(os.path.expanduser("~")), set(map(real_path, named(config.data)))
    usual = [*TEMPORARY, *([] if declared else [*_USUAL_DATA, os.getenv("SCRATCH")])]
    hidden = list(map(real_path, named(config.hide)))
    data = {x for x in map(real_path, named(usual)) if not is_within(x, hidden)}
    data = declared | data.union(busiest()[bool(declared) :]) - {"", "/proc", *_SYSTEM}

    names = named([*_python(), *_SYSTEM, *config.read_only, config.settings_file])
    searched = [x for name in _SEARCH_PATHS for x in os.getenv(name, "").split(os.pathsep)]
    # A link in a data folder may be a task's, which wants to see where it leads.
    searched = [x for x in searched if os.path.isabs(x) and not links_among([x], data)]
    software = {*map(real_path, names), *set(map(real_path, searched)) - data}
    found = [*_other_pythons(), *map(real_path, filter(os.path.islink, _dot_files(home)))]
    software |= {path for path in found if is_within(path, data) and path not in data}
    data -= software - declared - set(busiest())

    # Nothing may be added to these, but the folders that they have already are data.
    sealed = {x for x in (home, *_above_python()) if is_within(x, data) and _is_ours(x)}
    needed = data - sealed | declared
    for folder in sorted(sealed - declared):
        software |= {folder, os.path.join(folder, sys.platlibdir)}
        inside = {x for x in _folders_in(folder) if not os.path.basename(x).startswith(_OTHERS)}
        data = data - {folder} | inside - software - sealed
        if folder in busiest():
            logger.warning(
                "Tasks can write in the folders in %s, but not to it: see --data", folder
            )

    unguarded = set() if means.mounts else data.intersection(busiest())
    exposed = {x for x in software if x in data or is_within(x, unguarded)}
    policy = replace(
        means,
        data=tuple(sorted(data)),
        read_only=tuple(sorted(software - exposed)),
        links=links_among(names, data),
    )
    for path in named(_import_path()):
        if policy.can_write(real_path(path)) and not path.endswith(".zip"):
            with contextlib.suppress(OSError):  # or a task could, and the next worker use it
                os.makedirs(path)
    if is_within(home, software | data):
        settings = all_but(home, [x for x in software | data if x != home])
        policy = replace(policy, withheld=tuple(x for x in settings if x.startswith(f"{home}/.")))
    return Allowance(policy, needed, sorted(filter(os.path.exists, exposed | sealed & declared)))


def tops(policy: Policy) -> tuple[str, ...]:
    """The folders that tasks cannot rename a file out of, here or by another mount of them.

    A name that ends in a slash stands for each folder in it. No storage is touched: it may hang.
    """
    parts = [x.point for x in mount_table() if x.exported != "/"][:_MOST_PARTS]
    found = {name for _, name, _ in seeming_names(parts)}
    is_open = dict.fromkeys(policy.read_only, False) | dict.fromkeys(policy.data, True)

    def is_in_data(path: str) -> bool:  # ``can_write`` would go through thousands for each
        return next((is_open[x] for x in folders_above(path) if x in is_open), False)

    if policy.protects_paths:
        found |= {x for x in policy.data if not is_in_data(x)}
    if policy.protects_paths and not policy.mounts:  # no folder above these then takes new files
        closed = filter(is_in_data, (*policy.read_only, *policy.hidden, *policy.storage))
        found |= {f"{x}/" for own in closed for x in folders_above(own)}
    return tuple(sorted(filter(str.isprintable, found)))


def busiest() -> tuple[str, str]:
    """The working and temporary folders.

    Landlock could leave a path out of these only by forbidding every new file in them.
    """
    folder = working_folder()
    return "" if folder == "/" else folder, real_path(tempfile.gettempdir())


def named(names: Iterable[object]) -> list[str]:
    return [os.path.join(working_folder(), os.path.expanduser(str(x))) for x in names if x]


def links_among(names: Iterable[str], data: Iterable[str]) -> tuple[str, ...]:
    """The symbolic links on the way to these that a task could change."""
    links = set().union(*map(links_in, names))
    return tuple(sorted(link for link in links if is_within(link, data)))


def _import_path() -> list[str]:
    """As executors have it, without the folder of the script that started the worker."""
    return sys.path[0 if sys.flags.safe_path else 1 :]


def _python() -> list[str]:
    finders = [module for name, module in sys.modules.items() if name.startswith("__editable__")]
    editable = [path for finder in finders for path in getattr(finder, "MAPPING", {}).values()]
    ours, shared = str(Path(__file__).parents[3]), sysconfig.get_config_var("LIBDIR")
    return [sys.prefix, sys.base_prefix, sys.executable, shared, ours, *_import_path(), *editable]


def _other_pythons() -> list[str]:
    """Environments in the working folder, and beside this one."""
    near = _folders_in(working_folder(), "") | _folders_in(real_path(f"{sys.prefix}/.."), "")
    near -= {mount.point for mount in mount_table()}  # which may hang
    marks = "pyvenv.cfg", "conda-meta"
    return [x for x in near if any(os.path.lexists(f"{x}/{mark}") for mark in marks)]


def _above_python() -> set[str]:
    """Where a starting Python looks for its settings, and for a zip file of its library."""
    folders = set(Path(sys.executable).parents[:2])
    library = "python{}{}.zip".format(*sys.version_info)
    if not Path(sys.base_prefix, sys.platlibdir, library).is_file():  # which ends the search
        program = Path(getattr(sys, "_base_executable", sys.executable))
        folders |= {*program.parents, *program.resolve().parents}
    own = list(map(real_path, (sys.prefix, sys.base_prefix)))
    return {x for x in map(real_path, named(folders)) if not is_within(x, own)}


def _is_ours(folder: str) -> bool:
    places = filter(os.path.exists, (folder, os.path.join(folder, sys.platlibdir)))
    return any(os.access(x, os.W_OK) or os.stat(x).st_uid == os.geteuid() for x in places)


def _dot_files(folder: str) -> list[str]:
    return list(map(str, Path(folder).glob(".*")))


def _folders_in(folder: str, unless: str = ".") -> set[str]:
    """Without links, or names that begin with ``unless``."""
    with contextlib.suppress(OSError), os.scandir(folder) as entries:
        return {x.path for x in entries if x.name[0] != unless and x.is_dir(follow_symlinks=False)}
    return set()
