"""The folder in which inputs and serial answers are kept between runs."""

import fcntl
import hashlib
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from importlib import metadata
from pathlib import Path

from benchmarks import workloads


def cache_folder() -> Path:
    folder = Path(os.environ.get("BENCHMARK_CACHE") or Path.home() / ".cache/tidegraph-benchmarks")
    folder.mkdir(parents=True, exist_ok=True)
    return folder


def version(*modules: str) -> str:
    """Changes with these workload modules, and with the libraries that build their graphs."""
    sources = [Path(workloads.__file__).with_name(f"{name}.py").read_text() for name in modules]
    libraries = [metadata.version(name) for name in ("dask", "flox", "numpy", "xarray")]
    return hashlib.sha256(repr((sources, libraries)).encode()).hexdigest()[:8]


@contextmanager
def writing(path: Path) -> Iterator[Path | None]:
    """Where to write ``path``, or None if it exists. Other runs wait, and never see half of it."""
    path.parent.mkdir(exist_ok=True)
    with path.with_name(f"{path.name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if path.exists():
            yield None
            return
        draft = path.with_name(f"{path.name}.draft")
        shutil.rmtree(draft, ignore_errors=True)
        yield draft
        draft.rename(path)
