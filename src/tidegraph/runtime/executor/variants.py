"""Turn a new executor into a fresh Python: that of its analyst's environment, or one with threads.

An environment is its analyst's code. So it is started only here, by a process that is confined
already and serves that one client. The worker, the fork server and the kernels' compiler never look
into it. It runs the worker's copy of Tidegraph, so that both ends of the socket agree.

The fork server's libraries have one thread, and numba's limit cannot be raised once it is loaded.
So a task with several cores has a Python that was started with that many, as in a serial run.
Likewise a script gets one if it has set a variable that those libraries read as they are imported.
"""

import importlib
import os
import signal
import sys
from importlib.machinery import ModuleSpec
from pathlib import Path
from typing import Any, Final, NoReturn

import msgspec

from tidegraph import kernel
from tidegraph.errors import UnusableEnvironment
from tidegraph.net.spawn import python_command
from tidegraph.runtime.confinement import refusals
from tidegraph.runtime.executor.libraries import THREAD_LIMITS
from tidegraph.runtime.executor.messages import MARK, Descriptors, Ready, Start, pack
from tidegraph.usercode.environment import Own, installed_versions
from tidegraph.usercode.imports import PLUGIN, found_after

_MAIN: Final = "tidegraph.runtime.executor.main"
_WORKERS_OWN: Final = "PYTHONPATH", "PYTHONHOME", "VIRTUAL_ENV", "CONDA_PREFIX"

# The folder above the package may have the worker's libraries, so it is kept off the search path.
_PROGRAM: Final = f"""import sys
sys.path[:] = filter(None, sys.path)
if sys.version_info < (3, 11): sys.exit("it has Python %d.%d" % sys.version_info[:2])
from importlib.util import module_from_spec, spec_from_file_location
spec = spec_from_file_location("tidegraph", {str(Path(__file__).parents[2] / "__init__.py")!r})
sys.modules["tidegraph"] = module_from_spec(spec)
spec.loader.exec_module(sys.modules["tidegraph"])
from {_MAIN} import main; main()"""

# By these, libraries such as GDAL and PROJ find their data.
_ACTIVATE: Final = """for f in "$CONDA_PREFIX"/etc/conda/activate.d/*.sh; do
[ ! -e "$f" ] || . "$f"; done; exec "$@"
"""


def become(start: Start, descriptors: Descriptors) -> NoReturn:
    """It is ``Ready`` twice. After the first time, a failure is the environment's fault."""
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # until it has handlers again
    with open(order := kernel.memfd_create("tidegraph-start"), "wb", closefd=False) as file:
        file.write(msgspec.msgpack.encode((start, descriptors)))
    for fd in (order, descriptors.socket, descriptors.journal, descriptors.lifeline):
        os.set_inheritable(fd, True)
    os.write(descriptors.socket, MARK + pack(msgspec.msgpack.Encoder(), start.ready or Ready()))
    prefix, cores, _ = start.variant
    if cores > 1:
        os.environ.update(dict.fromkeys(THREAD_LIMITS, str(cores)), MKL_DYNAMIC="FALSE")
    try:
        command = _activate(prefix) if prefix else python_command(_MAIN)
        os.execvp(command[0], [*command, str(order)])
    except (OSError, ValueError) as error:
        os.write(2, f"{error}. {refusals.advice_on(error)}".encode(errors="replace"))
        os._exit(1)


def _activate(prefix: str) -> list[str]:
    """Gives the command that starts it."""
    command = [f"{prefix}/bin/python", "-s", "-c", _PROGRAM]
    for program in (os.path.realpath(command[0]), command[0]):  # the error is to name the real one
        os.close(os.open(program, os.O_RDONLY | os.O_NONBLOCK))
    for name in _WORKERS_OWN:
        os.environ.pop(name, None)
    is_conda = os.path.isdir(f"{prefix}/conda-meta")
    os.environ["CONDA_PREFIX" if is_conda else "VIRTUAL_ENV"] = prefix
    os.environ["PATH"] = os.pathsep.join([f"{prefix}/bin", *os.get_exec_path()])
    return ["bash", "-c", _ACTIVATE, "bash", *command] if is_conda else command


def resume() -> tuple[Start, Descriptors]:
    """In the new Python."""
    with open(int(sys.argv.pop()), "rb") as file:
        file.seek(0)
        start, descriptors = msgspec.msgpack.decode(file.read(), type=tuple[Start, Descriptors])
    if start.variant.cores > 1:
        sys.meta_path.insert(0, _Threads(start.variant.cores))
    return start, descriptors


class _Threads:
    """OpenBLAS would keep to this machine's cores, and sum in another order.

    This waits for NumPy's import, which must see the script's variables.
    """

    def __init__(self, cores: int) -> None:
        self._cores = cores

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        if name != "numpy" or not (spec := found_after(self, name, path, target)):
            return None
        loader: Any = spec.loader
        execute = loader.exec_module

        def execute_and_limit(module: Any) -> None:
            execute(module)
            importlib.import_module("threadpoolctl").threadpool_limits(self._cores)

        loader.exec_module = execute_and_limit
        return spec


class Imports:
    """The version that each of this process's libraries had when it was imported."""

    def __init__(self) -> None:
        self._versions: dict[str, str | None] = {}
        self._passed: tuple[Own, int] | None = None  # with so many modules

    def check(self, own: Own | None) -> None:
        """One path may lead to different environments on two machines, or at two times."""
        if own is None or not own.versions or self._passed == (own, len(sys.modules)):
            return
        (prefix, expected), installed = own, installed_versions()
        for name in (installed.keys() | expected.keys()) & sys.modules.keys():
            version = self._versions.setdefault(name, installed.get(name))
            if version != expected.get(name) and name not in ("tidegraph", PLUGIN):
                raise UnusableEnvironment(
                    f"{prefix} had {name} {expected.get(name, 'missing')} for this job, but has "
                    f"{version or 'none'} on {os.uname().nodename}. If it has been changed, submit "
                    "the job again from a new Client"
                )
        self._passed = own, len(sys.modules)
