"""Tell from its code whether a call that has raised had done nothing yet but read.

Effects cannot be observed, so this goes by a list of harmless names. Any other may have had one.
"""

import dis
import re
from collections import ChainMap
from collections.abc import Container
from types import TracebackType
from typing import Final

_HARMLESS: Final = re.compile(
    r"open(_(dataset|dataarray|mfdataset|zarr|rasterio))?|load(txt|_dataset)?|fromfile|genfromtxt"
    r"|read(lines?|_(text|bytes|csv|json|parquet|table|excel))?|File|Dataset|ParquetFile"
    r"|Path|path|join(path)?|with_suffix|parent|name|stem|(base|dir)name|format|strftime|zfill"
    r"|exists|is_?(file|dir)|print|sleep|str|int|float|len|sum|list|range|(as)?array|DataFrame"
)
_WRITING_MODE: Final = re.compile(r"[rbt]*[wax+][-rbts+]*")
_OF_ATTRIBUTES: Final = "LOAD_ATTR", "LOAD_METHOD", "LOAD_SUPER", "IMPORT_FROM"
_OF_VARIABLES: Final = "LOAD_GLOBAL", "LOAD_NAME", "LOAD_FAST", "LOAD_DEREF", "STORE_FAST_LOAD"
_CHANGING: Final = "STORE_ATTR", "STORE_SUBSCR", "STORE_SLICE", "DELETE_SUBSCR", "MAKE_FUNCTION"


def has_only_read(trace: TracebackType | None, libraries: Container[str]) -> bool:
    """The frames of these libraries are trusted."""
    while trace:
        is_trusted = str(trace.tb_frame.f_globals.get("__name__")).partition(".")[0] in libraries
        if not (is_trusted or _is_harmless(trace, libraries)):
            return False
        trace = trace.tb_next
    return True


def _is_harmless(trace: TracebackType, libraries: Container[str]) -> bool:
    frame, end = trace.tb_frame, trace.tb_lasti
    callee = trace.tb_next and trace.tb_next.tb_frame.f_code  # which is judged in its turn
    steps = list(dis.get_instructions(frame.f_code))
    for step in steps:
        if "JUMP_BACKWARD" in step.opname and step.argval <= end < step.offset:
            end, callee = step.offset, None  # the rest of a loop may have run too
    variables = ChainMap(dict(frame.f_locals), frame.f_globals, frame.f_builtins)
    values: list[object] = []
    for step in (x for x in steps if x.offset <= end):
        is_unknown = step.opname.startswith(_OF_ATTRIBUTES) and not _HARMLESS.fullmatch(step.argval)
        if is_unknown or step.opname in _CHANGING:
            return False
        if step.opname.startswith(_OF_VARIABLES):
            values += map(
                variables.get, step.argval if type(step.argval) is tuple else [step.argval]
            )
        elif step.opname == "LOAD_CONST":
            values.append(step.argval)
    for value in values:
        if callee and getattr(value, "__code__", None) is callee:
            callee = None  # so it has been called only this once
        elif callable(value):
            is_trusted = str(getattr(value, "__module__", "")).partition(".")[0] in libraries
            if not (is_trusted and _HARMLESS.fullmatch(getattr(value, "__name__", ""))):
                return False
        elif isinstance(value, str) and _WRITING_MODE.fullmatch(value):
            return False
    return True
