"""The environment variables that a script has from its shell, of which many hold credentials.

One travels if the analyst's own code has its name. The values of the rest stay in the client, and
own code that asks a task for one of those raises unless the worker has the same. So a name that
is missed here costs an error, and never an answer.

One that only the worker has is hidden from own code, unless it is the machine's own. If that code
has its name, it is removed for libraries and programs too.

A library that reads a variable for the analyst counts as own code: see ``readers``.
"""

import contextlib
import fnmatch
import functools
import hashlib
import itertools
import os
import posix
import re
import sys
import threading
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any, Final, NoReturn

from tidegraph.library_hooks import Hooks
from tidegraph.usercode import assignments, commands, imports, readers
from tidegraph.values import authors
from tidegraph.values.unsent import Refusing, refuse_run

MACHINES_OWN: Final = (
    "_ CONDA_* CPATH *_VISIBLE_DEVICES DBUS_* DISPLAY HOME HOST HOSTNAME KRB5* LD_* LOGNAME "
    "LIBRARY_PATH OLDPWD PATH PBS_* PWD PYTHON* SHELL SHLVL SLURM* SSH_* TEMP TERM TMP TMPDIR USER "
    "VIRTUAL_ENV* XAUTHORITY XDG_* *_PROXY *_proxy"
)
"""Tasks have the worker's, unless the script sets them. The manual lists them too."""

PARAMETERS: Final = "SLURM_ARRAY_", "PBS_ARRAY"
"""How those begin that look like a machine's, but tell a script which part of a job it is."""

# These size a worker's threads, or tell Tidegraph's own processes what to do.
_WORKERS_ENDINGS: Final = "_NUM_THREADS", "_MAX_THREADS", "_MAXIMUM_THREADS", "BLOSC_NTHREADS"
_WORKERS_PREFIX: Final = "TIDEGRAPH_"

UNCHECKED: Final = b""
"""The check of a variable that the script has, and for which the worker's value stands."""

_IS_MACHINES: Final = re.compile("|".join(map(fnmatch.translate, MACHINES_OWN.split()))).match
_EMPTY: Final = b"-"  # the check of an empty value
# In a command, a setting for OmegaConf, or a cell.
_WITHIN_TEXT: Final = re.compile(r"""(?:\$\{oc\.env:|\$\{?|["'](?=\w+["']))(\w+)""")
_LONGEST_TEXT: Final = 100_000

_texts: Final[set[str]] = set()  # that own code has had so far, and that could be names
in_the_script: Final[set[str]] = set()
"""The functions, attributes and the like that it has used, as of the last call of ``named``."""

_searched: Final[dict[int, object]] = {}  # by id

_machines_own: Final[set[str]] = set()  # in an executor: those that its operator has named
_workers: Final[dict[str, str]] = {}  # and the worker's others


def is_machines(name: str) -> bool:
    return bool(_IS_MACHINES(name)) and not name.startswith(PARAMETERS)


def is_workers(name: str) -> bool:
    """Even if the script sets it."""
    return name.startswith(_WORKERS_PREFIX) or name.endswith(_WORKERS_ENDINGS)


def begin(workers: Mapping[bytes, bytes], patterns: Iterable[str]) -> None:
    """In an executor, with the variables that its worker has, and ``--machine-variables``."""
    given = {os.fsdecode(name): os.fsdecode(value) for name, value in workers.items()}
    _machines_own.update(name for each in patterns for name in fnmatch.filter(given, each))
    for name in given.keys() - _machines_own:
        if not (is_machines(name) or is_workers(name)):
            _workers[name] = given[name]


def digest_of(name: str) -> int:
    """Any of own code's strings may be a key, so they are not sent as they are."""
    return int.from_bytes(hashlib.blake2b(name.encode(errors="replace"), digest_size=4).digest())


def settled(
    sent: Mapping[str, str | None], withheld: Collection[str], absent: Collection[int]
) -> dict[str, str | None]:
    """What an executor is to set and remove. One that is sent and also withheld was inherited."""
    kept = _machines_own.intersection(withheld)
    removed: dict[str, str | None] = {
        name: None
        for name, value in _workers.items()
        if name not in withheld and digest_of(name) in absent and os.environ.get(name) == value
    }
    return removed | {name: value for name, value in sent.items() if name not in kept}


def check_of(name: str, value: str) -> bytes:
    """Enough to tell that a worker has another value, and too little to give a key away."""
    digest = hashlib.blake2b(os.fsencode(f"{name}={value}"), digest_size=2).digest()
    return digest if value else _EMPTY


def named() -> set[str]:
    """In a client: the script, a notebook's cells, and the own modules that are imported."""
    main = threading.main_thread().ident or 0
    # To hold this function's own frame would keep its callers' variables alive.
    other = None if main == threading.get_ident() else sys._current_frames().get(main)
    script = authors.script_globals()
    for frame in (sys._getframe(1), other):
        while frame is not None:
            if id(frame.f_code) not in _searched and imports.are_own_globals(frame.f_globals):
                _search(frame.f_code, frame.f_globals is script)
            frame = frame.f_back
    for value in list(script.values()):
        for part in list(vars(value).values()) if type(value) is type else (value,):
            if type(part) is FunctionType and part.__globals__ is script:
                _search(part.__code__)
    for cell in script.get("_ih", ()):  # IPython's history
        _search(cell)
    modules = list(sys.modules)
    for module in _own_modules(len(modules), modules[-1]):
        if id(spec := vars(module).get("__spec__")) not in _searched:
            _searched[id(spec)] = spec
            with contextlib.suppress(Exception):  # its loader gives no code
                _add(imports.code_of(module))
    _texts.update(_declared())
    return _texts


def _declared() -> Iterator[str]:
    """By the fields of own classes for pydantic-settings."""
    base = getattr(sys.modules.get("pydantic_settings"), "BaseSettings", None)
    kinds = base.__subclasses__() if base else []
    for kind in kinds:  # which grows
        kinds += kind.__subclasses__()
        if authors.is_analysts(kind):
            prefix = kind.model_config.get("env_prefix", "")
            delimiter = kind.model_config.get("env_nested_delimiter")
            for name, field in kind.model_fields.items():
                alias = field.validation_alias
                yield (whole := (alias if type(alias) is str else prefix + name).upper())
                parts = getattr(field.annotation, "model_fields", ()) if delimiter else ()
                yield from (f"{whole}{delimiter}{x}".upper() for x in parts)


@functools.lru_cache(maxsize=1)
def _own_modules(_count: int, _last: str) -> list[ModuleType]:
    modules = (x for x in list(sys.modules.values()) if type(x) is ModuleType)
    return [x for x in modules if vars(x).get("__file__") and imports.are_own_globals(vars(x))]


def _search(part: Any, is_scripts: bool = True) -> None:
    if id(part) not in _searched:
        _searched[id(part)] = part
        if is_scripts:
            assignments.note(part)
        for each in _add(part):
            in_the_script.update(each.co_names if type(each) is CodeType else ())
        in_the_script.update(re.findall(r"\w+", part) if type(part) is str else ())


def _add(whole: object) -> list[Any]:
    """Gives its parts."""
    parts: list[Any] = [whole]
    for part in parts:  # which grows
        if type(part) is CodeType:
            parts += part.co_consts
        elif type(part) in (tuple, frozenset):
            parts += part
        elif type(part) is bytes and len(part) < _LONGEST_TEXT:
            parts.append(os.fsdecode(part))
        elif type(part) is str and len(part) < _LONGEST_TEXT:
            _texts.update(_WITHIN_TEXT.findall(part), [part] * (" " not in part))
    return parts


def differing(sent: Collection[str], withheld: Mapping[str, bytes]) -> set[str]:
    """In an executor: those that may not be as the script has them, now that its own are set."""
    now = {os.fsdecode(k): os.fsdecode(x) for k, x in vars(os.environ)["_data"].items()}
    return {name for name in _workers if name not in sent and name not in withheld} | {
        name
        for name, check in withheld.items()
        if check != UNCHECKED and name not in _machines_own
        if name not in now or check_of(name, now[name]) != check
    }


@contextlib.contextmanager
def guarded(sent: Collection[str], withheld: dict[str, bytes]) -> Iterator[None]:
    """In an executor. ``withheld`` has a check for each variable that stayed in the client."""
    kind: Any = type(os.environ)
    before = _Guarded.doubtful, _Guarded.hidden, _Guarded.checks
    found = {x: vars(os.environ)["_data"].get(os.fsencode(x)) for x in differing(sent, withheld)}
    _Guarded.doubtful = {os.fsencode(name): x for name, x in found.items() if name in withheld}
    _Guarded.hidden = {
        os.fsencode(name): None if x is None else os.fsencode(_workers[name])
        for name, x in found.items()
        if name not in withheld
    }
    _Guarded.checks = withheld
    if found:
        os.environ.__class__ = os.environb.__class__ = _Guarded
    if found:
        _programs.activate(True)
        if getattr(os.system, "__wrapped__", None) is posix.system:
            posix.system = os.system  # which is where a pickle names it
    try:
        yield
    finally:
        os.environ.__class__ = os.environb.__class__ = kind
        _Guarded.doubtful, _Guarded.hidden, _Guarded.checks = before


class _Guarded(os._Environ):  # type: ignore[type-arg]
    """Own code that lists the variables finds the withheld ones too, with stand-ins for values."""

    doubtful: dict[bytes, bytes | None] = {}  # with the worker's values
    hidden: dict[bytes, bytes | None] = {}  # likewise, those that the script lacks
    checks: dict[str, bytes] = {}
    _data: dict[bytes, bytes]
    _listed: Final[dict[Any, Any]] = {}  # the very names that listing gives

    def __getitem__(self, name: Any) -> Any:
        key, is_listed = self.encodekey(name), self._listed.get(name) is name
        if self._is_hidden(key, is_listed):
            error = KeyError(name)
            error.add_note(
                "Only this worker has that variable. If it is the machine's own, an operator can "
                "name it in --machine-variables"
            )
            raise error
        if not (self._is_doubtful(key) and readers.is_for_the_script(key, is_listed)):
            return super().__getitem__(name)
        if (check := self.checks[text := os.fsdecode(key)]) == _EMPTY:
            return self.decodevalue(b"")
        workers = self.decodevalue(self._data[key]) if key in self._data else None
        stand_in = _Withheld(text, check, workers)
        return stand_in if is_listed else stand_in._refuse()

    def __iter__(self) -> Iterator[Any]:
        lacking = [x for x in self.doubtful if x not in self._data and self._is_doubtful(x)]
        keys = [x for x in list(self._data) if not self._is_hidden(x)]
        keys += (x for x in lacking if readers.is_for_the_script(x, True))
        return iter([self._listed.setdefault(x, x) for x in map(self.decodekey, keys)])

    def __len__(self) -> int:
        return sum(1 for _ in self)

    def __setitem__(self, name: Any, value: Any) -> None:
        if (value := _for_others(value)) is not None:
            super().__setitem__(name, value)
            if (key := self.encodekey(name)) in self.hidden and readers.is_for_the_script(
                key, True
            ):
                del self.hidden[key]

    def pop(self, name: Any, *default: Any) -> Any:
        key, is_listed = self.encodekey(name), self._listed.get(name) is name
        if self._is_hidden(key, is_listed) and key in self._data:
            super().__delitem__(name)  # libraries are not to have it either
        return super().pop(name, *default)

    def __delitem__(self, name: Any) -> None:
        if (key := self.encodekey(name)) in self._data or not self._is_doubtful(key):
            super().__delitem__(name)

    def clear(self) -> None:
        """The hidden ones stay, since no copy could bring them back for libraries."""
        for key in list(itertools.filterfalse(self._is_hidden, self._data)):
            del self[self.decodekey(key)]

    def _is_hidden(self, key: bytes, is_listed: bool = True) -> bool:
        is_workers = key in self.hidden and self._data.get(key) == self.hidden[key]
        return is_workers and readers.is_for_the_script(key, is_listed)

    def _is_doubtful(self, key: bytes) -> bool:
        """Not once a task has set it."""
        return key in self.doubtful and self._data.get(key) == self.doubtful[key]


class _Withheld(Refusing):
    """A value that stayed in the client. A scan may ask of each whether it is empty, or "null"."""

    __hash__ = None  # type: ignore[assignment]

    def __init__(self, name: str, check: bytes, workers: Any) -> None:
        state = "lacks it" if workers is None else "has another value"
        super().__init__(
            f"your script has the environment variable {name}, and this worker {state}. It was "
            f'not sent, since your code does not spell out its name. Put "{name}" in your script'
        )
        self._name, self._check, self.workers = name, check, workers

    def __bool__(self) -> bool:
        return True

    def __eq__(self, other: object) -> bool:  # type: ignore[override]
        if type(other) is _Withheld or (
            isinstance(other, str | bytes)
            and check_of(self._name, os.fsdecode(other)) == self._check
        ):
            self._refuse()
        return False

    def _raise(self) -> NoReturn:
        refuse_run(self._reason)


def _for_others(value: Any) -> Any:
    return value.workers if type(value) is _Withheld else value


@contextlib.contextmanager
def noting_reads() -> Iterator[None]:
    """While libraries are imported for a script that has not come yet."""
    kind: Any = type(os.environ)
    os.environ.__class__ = os.environb.__class__ = _Noting
    try:
        yield
    finally:
        os.environ.__class__ = os.environb.__class__ = kind


def was_misread(read: Callable[[], Mapping[str, Any]]) -> bool:
    """Whether those took what this first script has otherwise. ``read`` gives its surroundings."""
    asked, _Noting.asked = _Noting.asked, set()
    if not asked or (given := read()).get("withheld") is None:
        return False
    names = differing(given["variables"], given["withheld"])
    return bool(names if b"" in asked else names.intersection(map(os.fsdecode, asked)))


class _Noting(os._Environ):  # type: ignore[type-arg]
    asked: set[bytes] = set()  # on a script's behalf. An empty name stands for a listing

    def __getitem__(self, name: Any) -> Any:
        is_listed = _Guarded._listed.get(name) is name
        if readers.is_for_the_script(key := self.encodekey(name), is_listed):
            self.asked.add(key)
        return super().__getitem__(name)

    def __iter__(self) -> Iterator[Any]:
        if readers.is_for_the_script(b"", True):
            self.asked.add(b"")
        return iter([_Guarded._listed.setdefault(x, x) for x in super().__iter__()])


def _start(original: Any, process: Any, args: Any, *rest: Any, **named: Any) -> Any:
    """A program has the worker's value of a variable, unless its text shows that it asks for it."""
    given = named.get("env")
    settled = _asked_by(args, named.get("shell", False), named.get("cwd"), given)
    if given is None and settled:
        data = vars(os.environ)["_data"]
        given = {os.fsdecode(name): os.fsdecode(x) for name, x in data.items()}
    if isinstance(given, dict | _Guarded):
        merged = _for_a_program(given) | settled
        named["env"] = {name: x for name, x in merged.items() if settled.get(name, "") is not None}
    return original(process, args, *rest, **named)


def _system(original: Any, command: Any) -> Any:
    settled = _asked_by(command, True)
    steps = (f"unset {name}; " if x is None else f"export {name}=; " for name, x in settled.items())
    return original("".join(steps) + os.fsdecode(command))


def _asked_by(
    command: Any, is_for_a_shell: bool, cwd: Any = None, given: Any = None
) -> dict[str, str | None]:
    """Those that the script lacks, or has empty. Raises if its value was withheld."""
    found: dict[str, str | None] = {}
    if not isinstance(environ := os.environ, _Guarded):
        return found
    is_inherited = given is None or isinstance(given, _Guarded)
    for name in sorted(commands.variables_in(command, is_for_a_shell, cwd)):
        key = os.fsencode(name)
        if not is_inherited:
            if type(value := given.get(name)) is _Withheld:
                value._raise()
        elif key in environ.hidden and environ._data.get(key) == environ.hidden[key]:
            found[name] = None
        elif environ._is_doubtful(key):
            if (check := environ.checks[name]) != _EMPTY:
                _Withheld(name, check, environ._data.get(key))._raise()
            found[name] = ""
    return found


def _spawn(original: Any, path: Any, argv: Any, env: Any, **named: Any) -> Any:
    return original(path, argv, env and _for_a_program(env), **named)


def _for_a_program(given: Any) -> dict[Any, Any]:
    values = ((name, x, _for_others(x)) for name, x in given.items())
    return {name: y for name, x, y in values if y is not None or x is None}


_programs: Final = Hooks(
    {
        "subprocess": {"Popen.__init__": _start},
        "os": {"posix_spawn": _spawn, "posix_spawnp": _spawn, "execve": _spawn, "system": _system},
    },
    everywhere=False,
)
