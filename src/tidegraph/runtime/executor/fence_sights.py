"""Refuse a command that is sure to count or copy a hidden folder of its own graph's.

Nothing can be hidden from a program (``recipes.unlisted``), and its system calls do not say what it
keeps. But the words of the usual listers and copiers do.
"""

import contextlib
import itertools
import os
import re
import shlex
from collections.abc import Iterator
from typing import Any, Final

from tidegraph.errors import GraphError
from tidegraph.graph.recipes import fencing
from tidegraph.runtime.confinement.paths import is_within

_COPIERS: Final = {  # and the arguments with which each takes a whole tree
    "cp": r" (-\w*[raR]|--recursive|--archive)",
    "rsync": r" (-\w*[ra]|--recursive|--archive)",
    "tar": r"^ (-?\w*c|--create)",
    "zip": r" -\w*r",
}
_CHOOSES: Final = re.compile(
    r" (--(ex|in)clude|--fil|--dir|-(x|X|i|T|i?name|i?path|i?regex|prune)\b)"
)
_SHELLS: Final = "sh", "bash", "dash"


def refuse(command: Any, folder: Any) -> None:
    """These are as ``Popen`` is given them."""
    if not (fences := fencing.current().by_folder.values()):
        return
    with contextlib.suppress(TypeError, ValueError, OSError):  # it will be told what is wrong
        parts = [*map(os.fsdecode, command if isinstance(command, list | tuple) else [command])]
        text = shlex.join(parts) if parts[1:] else "".join(parts)
        for path, is_deep in _taken_by(text, os.fsdecode(folder or ".")):
            for fence in fences:
                is_near = is_within(fence, [path]) if is_deep else os.path.dirname(fence) == path
                if is_near and os.path.lexists(fence):
                    raise GraphError(
                        f"a program would count or copy {fence}, a hidden folder that this graph "
                        "needs until its writes there are done. Leave such names out, or run the "
                        "program after compute()"
                    )


def _taken_by(text: str, folder: str) -> Iterator[tuple[str, bool]]:
    """Each folder of which it takes every name, and whether those within too."""
    (
        lexer := shlex.shlex(
            re.sub(r" \d>", " >", text).replace("\n", ";"), posix=True, punctuation_chars=True
        )
    ).commenters = ""
    lexer.whitespace_split = True
    runs = [list(x) for _, x in itertools.groupby(lexer, lambda word: not word.strip("();<>|&"))]
    for number, (program, *words) in enumerate(runs):
        name, given = os.path.basename(program), " " + " ".join(words)
        paths = [x for x in words if not x.startswith("-")]
        is_deep = name != "ls" and "-maxdepth" not in words
        if name in _SHELLS and words[:1] == ["-c"]:
            yield from _taken_by("".join(words[1:2]), folder)
        elif name in ("cd", "pushd"):
            folder = os.path.join(folder, *paths[:1] or ["~"])
        if _CHOOSES.search(given):
            continue
        start = folder
        if name == "find" or (name == "ls" and re.search(r" (-\w*[aA]|--al)", given)):
            paths = _starts_of_find(words) if name == "find" else paths or ["."]
            paths *= _is_counted(runs[number + 1 :])
        elif name in _COPIERS and re.search(_COPIERS[name], given):
            if name == "tar" and "-C" in words[:-1]:
                paths.remove(inner := words[words.index("-C") + 1])
                start = os.path.join(folder, inner)
            elif name in ("cp", "rsync"):
                paths = paths[1:] if name == "cp" and re.search(r" -\w*t\b", given) else paths[:-1]
        else:
            continue
        for path in paths:
            yield os.path.realpath(os.path.join(start, os.path.expanduser(path))), is_deep


def _starts_of_find(words: list[str]) -> list[str]:
    """None if it has a test, which a fence may fail."""
    starts = list(itertools.takewhile(lambda x: not x.startswith("-"), words))
    is_plain = re.fullmatch(r"(-m(in|ax)depth 1 ?)*", " ".join(words[len(starts) :]))
    return (starts or ["."]) if is_plain else []


def _is_counted(rest: list[list[str]]) -> bool:
    return [x[0] for x in rest[:2]] == ["|", "wc"]
