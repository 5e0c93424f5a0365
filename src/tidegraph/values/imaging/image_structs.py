"""An own ``msgspec.Struct`` in an image. Only its metaclass, which is C code, can make one."""

import threading
from typing import Any, Final

import msgspec

_OF_THE_BODY: Final = "__module__", "__annotations__", "__orig_bases__"

_thread: Final = threading.local()


def reduce_class(kind: Any) -> tuple[Any, tuple[Any, ...]]:
    """To its fields and options. Its other attributes are assigned afterwards."""
    own, config, names = vars(kind), kind.__struct_config__, kind.__struct_fields__
    defaults = dict(zip(names[::-1], kind.__struct_defaults__[::-1], strict=False))
    fields = {}
    for name in filter(names.__contains__, own.get("__annotations__", ())):
        default = defaults.get(name, msgspec.NODEFAULT)
        is_made = type(default).__name__ == "Factory"
        given = {"default_factory": default.factory} if is_made else {"default": default}
        fields[name] = given | {"name": kind.__struct_encode_fields__[names.index(name)]}
    options = {x: getattr(config, x) for x in dir(config) if not x.startswith("_")}
    options["kw_only"] = not fields.keys() <= set(kind.__match_args__)
    body = {x: own[x] for x in _OF_THE_BODY if x in own} | {"__qualname__": kind.__qualname__}
    has_hook = hasattr(kind, "__post_init__")
    return new_class, (kind.__name__, kind.__bases__, body, fields, options, has_hook)


def new_class(name: str, bases: Any, body: Any, fields: Any, options: Any, has_hook: bool) -> Any:
    """It keeps the ``__post_init__`` that it was made with, whatever the attribute becomes."""
    body = body | {field: msgspec.field(**given) for field, given in fields.items()}
    meta: Any = type(msgspec.Struct)
    kind = meta(name, bases, body | ({"__post_init__": _post_init} if has_hook else {}), **options)
    if has_hook:
        del kind.__post_init__
    return kind


def _post_init(self: Any) -> None:
    if not getattr(_thread, "is_copying", False):
        self.__post_init__()


def new_object(kind: Any, fields: dict[str, Any]) -> Any:
    """Its fields have what ``__post_init__`` did to them."""
    _thread.is_copying = True
    try:
        return kind(**fields)
    finally:
        _thread.is_copying = False
