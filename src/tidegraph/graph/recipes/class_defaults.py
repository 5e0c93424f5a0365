"""The defaults of a class's fields, which its constructor keeps apart from its attributes.

Each is named by a method and a parameter, as in ``__init__.folder``, or else by a model's field.
"""

import sys
import types
from typing import Any, Final

_FIELDS: Final = "__pydantic_fields__"


def read(cls: type) -> dict[str, Any]:
    """Not one that is changeable, which may be a cache, nor one that only marks an absence."""
    found = {}
    for method, held in vars(cls).copy().items():
        if str(method)[:2] == "__" == str(method)[-2:]:
            for name, x in _defaults_of(_function_in(held)).items():
                kind: Any = type(x)
                if x is None or kind.__hash__ not in (None, object.__hash__):
                    found[f"{method}.{name}"] = x
    for name, field in vars(cls)[_FIELDS].items() if _is_model(cls) else ():
        if not field.is_required() and field.default_factory is None:
            found[f"{_FIELDS}.{name}"] = field.default
    return found


def assign(cls: Any, place: str, value: Any) -> None:
    method, _, name = place.partition(".")
    if method == _FIELDS:
        vars(cls)[_FIELDS][name].default = value
        for model in filter(_is_model, (cls, *vars(sys.modules[cls.__module__]).values())):
            if model.__module__ == cls.__module__:  # whose validator may hold this one's
                model.model_rebuild(force=True, raise_errors=False)
    elif name in (named := (function := _function_in(vars(cls)[method])).__kwdefaults__ or {}):
        named[name] = value
    elif name in (defaults := _defaults_of(function)):
        defaults[name] = value
        function.__defaults__ = tuple(x for key, x in defaults.items() if key not in named)


def _is_model(cls: Any) -> bool:
    return issubclass(type(cls), type) and _FIELDS in vars(cls) and hasattr(cls, "model_rebuild")


def _function_in(method: Any) -> Any:
    return method.__func__ if type(method) is staticmethod else method


def _defaults_of(function: Any) -> dict[str, Any]:
    if type(function) is not types.FunctionType:
        return {}
    names = function.__code__.co_varnames[: function.__code__.co_argcount]
    given = function.__defaults__ or ()
    return dict(zip(names[-len(given) :], given, strict=False)) | (function.__kwdefaults__ or {})
