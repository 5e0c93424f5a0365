"""Make it plain to a task's author that a folder was not declared."""

import contextlib
import errno
import functools
import glob
import os
from typing import Any, Final

from tidegraph.runtime.confinement import Policy
from tidegraph.runtime.confinement.paths import is_real, is_within, outermost

_REFUSALS: Final = (
    *map(os.strerror, (errno.EACCES, errno.EROFS)),
    *("No module named", "locate credentials", "unable to open database", "readonly database"),
)
_MOST_NAMED: Final = 20

_advice = ""
_policy = Policy()


def install(policy: Policy) -> None:
    """``glob`` and ``os.walk`` take a folder that raises ``OSError`` for an empty one."""
    global _advice, _policy
    if not policy.protects_paths:
        return
    _policy = policy
    data = ", ".join(outermost(filter(is_real, policy.data))[:_MOST_NAMED])
    _advice = (
        f"This worker's tasks can use only software and the folders for data ({data}), less "
        "--hide and --checkpoint-dir. To add one, start workers with --data or --read-only."
    )
    if not policy.mounts:
        _advice += " They cannot add to a folder that has cluster files, or use what is new there."
    own = {*policy.hidden, *policy.storage, *policy.sockets, os.path.dirname(policy.checkpoints)}
    own = own.union(policy.gated) - set(policy.withheld)
    settings = tuple(os.path.expanduser(f"~/.{name}") for name in ("fonts", "local", "config"))
    original = os.scandir

    @functools.wraps(original)
    def scandir(path: Any = None) -> Any:
        try:
            return original(path)
        except PermissionError:
            real = os.path.realpath(os.fsdecode(path or ".")) if type(path) is not int else ""
            is_refused = not policy.shows(real) or is_within(real, (*own, *policy.withheld))
            # The last two hold nobody's data. Libraries look through them for fonts and plugins.
            if not (real and is_refused) or real in own or real.startswith(settings):
                raise
            raise RuntimeError(f"cannot list {real}. {_advice}") from None

    scandir.__module__ = "os"  # where a pickle finds it
    os.supports_fd.add(scandir)
    os.scandir = scandir
    globber: Any = getattr(glob, "_StringGlobber", None)  # by which Python 3.13's pathlib lists
    if getattr(globber, "scandir", None) is original:
        globber.scandir = staticmethod(scandir)


def are_possible() -> bool:
    return bool(_advice) and "/" not in _policy.readable


def advice_for(path: str) -> str:
    """If something is there, in a folder that was not declared. Tasks must do without secrets."""
    secrets = *_policy.hidden, *_policy.storage, *_policy.sockets
    is_undeclared = not (_policy.shows(path) or is_within(path, secrets))
    return _advice if is_undeclared and os.path.exists(path) else ""


def advice_on(error: BaseException) -> str:
    """By its text, since libraries that are written in C often keep no ``errno``."""
    with contextlib.suppress(Exception):
        if _advice and any(refusal in str(error) for refusal in _REFUSALS):
            return _advice
    return ""
