"""Tell whether an object that cannot be sent was made anew just as its module's import made it.

An executor's own then does in its place. Each likeness leaves out what using the object changes,
and stays in the client.
"""

import contextlib
import os
from collections.abc import Callable
from typing import Any, Final

from tidegraph.graph.recipes.module_values import package_of


def likeness_of(value: Any) -> Any:
    """Equal for two that would do the same. None for an unknown kind."""
    with contextlib.suppress(Exception):
        if found := _BY_PACKAGE[package := package_of(value)](value):
            return package, found
    return None


def files_of(value: Any) -> list[str]:
    """Those that an open dataset, file or database leads to, as it names them. Not file objects."""
    with contextlib.suppress(Exception):
        return sorted({str(x) for x in _FILES[package_of(value)](value) if x and str(x)[0] != "<"})
    return []


def _sources_of(labelled: Any) -> list[Any]:
    variables = labelled.variables.values() if type(labelled).__name__ == "Dataset" else ()
    return [x.encoding.get("source") for x in (labelled, *variables)]


def _connection(database: Any) -> Any:
    """To ask a cursor anything would end its rows."""
    return getattr(database, "connection", database)


def _of_file(file: Any) -> Any:
    is_read = type(file).__name__ in ("File", "ZipFile") and file.mode == "r"
    return is_read and os.path.abspath(str(file.filename))


def _of_client(client: Any) -> Any:
    """Asking for credentials that expire might fetch new ones."""
    keys = vars(client._request_signer._credentials or client.meta)
    who = [keys.get(x) for x in ("method", "access_key", "secret_key", "token", "_access_key")]
    config = {
        name: getattr(client.meta.config, name) for name in client.meta.config.OPTION_DEFAULTS
    }
    return client.meta.service_model.service_name, client.meta.endpoint_url, repr(config), who


def _of_resource(resource: Any) -> Any:
    names = [getattr(resource, x) for x in resource.meta.identifiers]
    return type(resource).__name__, names, _of_client(resource.meta.client)


def _of_templates(value: Any) -> Any:
    """Jinja's template or environment."""
    if render := getattr(value, "root_render_func", None):
        codes = [x.__code__ for x in (render, *value.blocks.values())]
        return codes, dict(value.globals), _of_templates(value.environment)
    loader = value.loader and (type(value.loader), _settings(value.loader))
    return _settings(value, "cache", "loader", "extensions"), loader, list(value.extensions)


def _of_registry(registry: Any) -> Any:
    """Pint adds each unit with a prefix that is used, but not to its table of lower-case names."""
    units = {x: registry._units[x] for names in registry._units_casei.values() for x in names}
    contexts = (
        list(registry._contexts),
        [(x.name, x.defaults) for x in registry._active_ctx.contexts],
    )
    system, form = registry.default_system, registry.formatter.default_format
    switches = {name: x for name, x in _settings(registry).items() if type(x) in (bool, str)}
    steps = [x if x.__closure__ else x.__code__ for x in registry.preprocessors]
    return units, contexts, system, form, switches, registry.non_int_type, steps


def _of_console(console: Any) -> Any:
    """Rich's, unless it writes to a file or keeps a record."""
    is_plain = console._file is None and not console.record
    return is_plain and (console.stderr, console.quiet, console._width, console._force_terminal)


def _of_library(library: Any) -> Any:
    """With the signatures that have been given to its functions."""
    given = {name: (x.argtypes, x.restype, x.errcheck) for name, x in _settings(library).items()}
    usual = None, library._func_restype_, None
    return type(library), library._handle, {name: x for name, x in given.items() if x != usual}


def _settings(value: Any, *but: str) -> dict[str, Any]:
    public = ((name, x) for name, x in vars(value).items() if name[0] != "_" and name not in but)
    return {name: x.copy() if type(x) in (dict, list) else x for name, x in public}


_FILES: Final[dict[str, Callable[[Any], Any]]] = {
    "xarray": _sources_of,
    "sqlite3": lambda x: [_connection(x).execute("PRAGMA database_list").fetchall()[0][2]],
    "sqlalchemy": lambda x: [vars(x)["url"].database],
    "netCDF4": lambda x: [(x.group() if type(x).__name__ == "Variable" else x).filepath()],
    "h5py": lambda x: [x.file.filename],
    "rasterio": lambda x: [not x.name.startswith("/vsimem/") and x.name],
    **dict.fromkeys(["numpy", "h5netcdf", "tables", "zipfile"], lambda x: [x.filename]),
}
_BY_PACKAGE: Final[dict[str, Callable[[Any], Any]]] = {
    "sqlite3": lambda x: "".join(row[2] for row in _connection(x).execute("PRAGMA database_list")),
    "sqlalchemy": lambda x: vars(x)["url"].database and str(x.url),
    "netCDF4": lambda x: x.parent is None and os.path.abspath(str(x.filepath())),
    **dict.fromkeys(["h5py", "h5netcdf", "tables", "zipfile"], _of_file),
    "botocore": _of_client,
    "boto3": _of_resource,
    "ctypes": _of_library,
    "jinja2": _of_templates,
    "pint": _of_registry,
    "rich": _of_console,
}
