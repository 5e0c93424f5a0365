"""Which code is known to change nothing outside its process. All other code is presumed to.

A graph of only such code is *harmless*: apart from the tasks that are flagged as writes, its runs
may be stopped and begun again at will. The pickler shows us every function and class in a graph, so
a function of the user's is found however deep it lies in a library's objects.
"""

import dis
import functools
import re
import types
from typing import Final

_IMPORT: Final = dis.opmap["IMPORT_NAME"]
_ARITHMETIC: Final = re.compile(
    r"(numpy|_?operator|math|_?functools|(cy)?toolz|tlz|flox|numbagg|bottleneck"
    r"|copyreg|cloudpickle|pkgutil"  # these only rebuild what has been judged already
    r"|scipy\.(special|linalg|fft|ndimage|signal|stats|interpolate)"
    r"|dask\.(array|_expr|_task_spec|core|utils|blockwise|layers|optimization)"
    r"|xarray\.(core|computation|compat|coding|namedarray)|pandas\.(_libs|core\.indexes)"
    r"|tidegraph\.(values|writes|integrations\.(dask|writers))"
    r"|tidegraph\.graph\.(exchange|rewrites|recipes\.interpreter))(\.|$)"
)
# Their objects are data, or say where data is to be read. Their functions may do anything.
_DATA: Final = re.compile(
    r"(builtins|collections|datetime|pathlib|abc|enum|typing|_cython_\w+"
    r"|cftime|pandas|xarray|zarr|numcodecs|fsspec|s3fs|netCDF4|dask\.highlevelgraph)(\.|$)"
)
# What those modules have that writes, or that reaches other code by its name.
_EXCEPTIONS: Final = re.compile(
    r"to_?(?!numpy|duck)[a-z_0-9]+|save.*|dump|.*memmap|load|write.*|store|methodcaller|attrgetter"
    r"|tmp.*|.*file.*|import_.*|DataSource|loads|[dr]ecode"
)
_FUNCTIONS: Final = re.compile(
    r"builtins\.(abs|all|any|divmod|len|max|min|pow|round|sorted|sum)"
    r"|xarray\.backends\.\w+\._finalize_store"
)
# The part of all that which finds no code by a name in a string, and rebuilds none.
_SELF_CONTAINED: Final = re.compile(
    r"(numpy|_operator|flox|numbagg|dask\.(array|_task_spec)|xarray\.(core|compat|coding)"
    r"|pandas\.(_libs|core\.indexes)|tidegraph\.(graph\.(exchange|rewrites)|values\.arrays))\..*"
    r"|(pathlib|zarr|numcodecs|xarray\.backends)(\.\w+)*\.[A-Z]\w*|datetime\.\w+"
    r"|builtins\.(slice|range|bool|int|float|Ellipsis)|functools\.partial|dask\.utils\.apply"
    r"|(cy)?toolz\.functoolz\.(Compose|identity)|tidegraph\.values\.origins\.admit"
    r"|tidegraph\.graph\.recipes\.interpreter\.load_(shared|copy)"
)


def is_self_contained(module: str, name: str) -> bool:
    """Of a name in a pickle: whether it can call only its own libraries, and what it is given."""
    is_listed = _SELF_CONTAINED.fullmatch(f"{module}.{name}")
    return bool(is_listed) and not _EXCEPTIONS.fullmatch(name) and "." not in name


def module_of(code: object) -> str:
    if isinstance(code, types.FunctionType):  # a wrapper takes the module of what it wraps
        return str(code.__globals__.get("__name__"))
    return str(getattr(code, "__module__", None) or type(code).__module__)


def is_known(code: object) -> bool:
    """Of a function or a class. Any other callable object is judged by its class."""
    if not isinstance(name := getattr(code, "__name__", None), str):
        return is_known(type(code))
    module = module_of(code)
    if _EXCEPTIONS.fullmatch(name):
        return False
    if _ARITHMETIC.match(module):
        return True
    return bool(
        _DATA.match(module) if isinstance(code, type) else _FUNCTIONS.fullmatch(f"{module}.{name}")
    )


def libraries_named(code: object) -> set[str]:
    """The top-level modules that a function, a class or a module plainly needs.

    Those that a function imports only if it gets so far are each given as ``import NAME``.
    """
    named, imports = [code], frozenset[str]()
    if isinstance(code, types.FunctionType):
        imports = imports if is_known(code) else _imports_in(code.__code__)
        named += map(code.__globals__.get, code.__code__.co_names)
    modules = (
        x.__name__ if isinstance(x, types.ModuleType) else x.__module__
        for x in named
        if issubclass(
            type(x), types.ModuleType | types.FunctionType | types.BuiltinFunctionType | type
        )
    )
    return {str(name).partition(".")[0] for name in modules} | imports


@functools.lru_cache(256)
def _imports_in(code: types.CodeType) -> frozenset[str]:
    steps = dis.get_instructions(code) if _IMPORT in code.co_code[::2] else ()
    return frozenset(f"import {x.argval.partition('.')[0]}" for x in steps if x.opcode == _IMPORT)


class Survey:
    """Of one graph, as it is pickled."""

    def __init__(self) -> None:
        self.harmless = True
        self.libraries: set[str] = set()
        self._met: dict[int, object] = {}  # by id

    def meet(self, value: object) -> None:
        is_code = callable(value) or type(value) is types.ModuleType
        for code in (type(value), value) if is_code else (type(value),):
            if id(code) not in self._met:
                self._met[id(code)] = code
                self.libraries |= libraries_named(code)
                self.harmless = self.harmless and (not callable(code) or is_known(code))
