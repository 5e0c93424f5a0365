"""Whether the code that asks for a variable is to have the script's value, or the worker's.

It is the script's for own code, and for a library too unless we know that the variable is that
library's own setting or a credential. So a miss here gives the serial answer, or an error.
"""

import contextlib
import fnmatch
import functools
import inspect
import os
import re
import sys
from types import CodeType, FrameType, ModuleType
from typing import Any, Final

from tidegraph.usercode import imports, usual_libraries

LIBRARIES_OWN: Final = (
    "SSL_* *_CA_BUNDLE AWS_* AZURE_* GOOGLE_* CLOUDSDK_* CDSAPI_* EARTHDATA_* HF_* "
    "DASK_* FSSPEC_* GDAL_* GRPC_* HDF5_* NUMBA_* PREFECT_* ZARR_*"
)
"""Every library has the worker's. The manual lists these and the next too."""

IF_SPELT_OUT: Final = (
    "*_TOKEN *SECRET* *PASSWORD* *KEY *ACCESS_KEY* *CREDENTIAL* *_PASS *USERNAME *_USER PROJ_* "
    "CI COLORTERM NO_COLOR FORCE_COLOR CLICOLOR* LS_COLORS COLUMNS LINES TERM_* EDITOR PAGER "
    "JPY_* VSCODE_* MPLBACKEND LANG LANGUAGE LC_* TZ"
)
"""So has one whose own code names them. An analyst's settings may have an ``APP_TOKEN``."""

_PARTS: Final = (
    "donfig aiobotocore s3transfer google azure adlfs icechunk grpc httpx opentelemetry blosc2 "
    "cpuinfo threadpoolctl loky platformdirs pyparsing IPython debugpy setuptools distutils_hack"
)
"""What the usual libraries are built on. These too read only their own settings."""

_HERE: Final = __name__.rpartition(".")[0]
_GO_BETWEENS: Final = frozenset(
    {"os", "collections", "collections.abc", "posixpath", "string", __name__, f"{_HERE}.inherited"}
)


def is_for_the_script(key: bytes, is_listed: bool) -> bool:
    """``is_listed`` if the reader is going through all the variables."""
    frame, called = sys._getframe(1), ""
    while frame.f_globals.get("__name__") in _GO_BETWEENS and frame.f_back:
        frame, called = frame.f_back, frame.f_code.co_name
    module, name = str(frame.f_globals.get("__name__")), os.fsdecode(key)
    is_handed = called == "getenv" and not any(called in x for x in frame.f_code.co_names)
    if is_handed or imports.are_own_globals(frame.f_globals) or _is_given_the_variables(frame):
        return True
    if module == f"{_HERE}.surroundings" or _matcher(LIBRARIES_OWN)(name):
        return False
    top = module.partition(".")[0]
    is_usual = usual_libraries.is_known(package := top.lstrip("_")) or _matcher(_PARTS)(package)
    if is_usual and is_listed:
        # These scan for a prefix that they are given: pydantic in its first version.
        return package == "pydantic" or (package == "donfig" and _is_called_by_own_code(frame))
    if is_usual and name.startswith(f"{package.upper()}_"):
        return False
    may_be_its_own = is_usual or _matcher(IF_SPELT_OUT)(name)
    return not (may_be_its_own and _spells_out(module, name, len(sys.modules)))


def is_left_to_the_worker(name: str) -> bool:
    """Even if a program that a task starts asks for it."""
    return bool(_matcher(f"{LIBRARIES_OWN} {IF_SPELT_OUT}")(name))


@functools.cache
def _matcher(patterns: str) -> Any:
    return re.compile("|".join(map(fnmatch.translate, patterns.split()))).match


@functools.lru_cache(maxsize=1024)
def _spells_out(reader: str, name: str, _count: int) -> bool:
    """Whether that module has the name as a constant, or another of its package has."""
    top, every = reader.partition(".")[0], sys.modules.copy()
    others = (x for k, x in every.items() if k.partition(".")[0] == top)
    modules = (x for x in (every.get(reader), *others) if issubclass(type(x), ModuleType))
    return any(name in _texts_of(x) for x in modules)


@functools.cache
def _texts_of(module: ModuleType) -> frozenset[str]:
    parts: list[Any] = []
    with contextlib.suppress(Exception):  # its loader gives no code
        parts.append(imports.code_of(module))
    for part in parts:  # which grows
        if type(part) in (CodeType, tuple, frozenset):
            parts += getattr(part, "co_consts", part)
    return frozenset(x for x in parts if type(x) is str and x.isidentifier())


def _is_called_by_own_code(frame: FrameType) -> bool:
    module = frame.f_globals
    while frame.f_globals is module and frame.f_back:
        frame = frame.f_back
    return imports.are_own_globals(frame.f_globals)


def _is_given_the_variables(frame: FrameType) -> bool:
    """By own code as an argument, and not by a default or by its own code."""
    while (caller := frame.f_back) and not imports.are_own_globals(caller.f_globals):
        frame = caller
    if not caller or "environ" not in caller.f_code.co_names or "environ" in frame.f_code.co_names:
        return False
    names, others, keywords, values = inspect.getargvalues(frame)
    given = [values.get(x) for x in names]
    given += rest if type(rest := values.get(others or "")) is tuple else ()
    given += rest.values() if type(rest := values.get(keywords or "")) is dict else ()
    return any(x is os.environ for x in given)
