"""Lead a repeated import to the files that the script's import made under another name.

A module may name its run's folder after the time, or the next free number. That global becomes the
script's after the import, which is too late for what has been opened there. So it does as soon as
the import would make a path from it, and the script's import has made the like.
"""

import contextlib
import os
from collections.abc import Callable, Iterable
from pathlib import PurePath
from typing import Any, NamedTuple


class Names(NamedTuple):
    named: dict[str, Any]  # a module's globals
    settled: set[str]  # those that one statement assigns, and the script has as that left them
    scripts: Callable[[str], Any]

    def scripts_path(self, path: str, temporary: Iterable[str]) -> str | None:
        texts = {
            name: str(own)
            for name in self.settled
            if issubclass(type(own := self.named.get(name)), str | PurePath)
            and not any(x in str(own) for x in temporary)
        }
        for name, own in sorted(texts.items(), key=lambda x: -len(x[1])):
            with contextlib.suppress(Exception):  # it is matched again after the import
                other = path.replace(own, str(self.scripts(name))) if own and own in path else path
                if other != path and os.path.lexists(other):
                    self.named.update({x: self.scripts(x) for x in texts if own in texts[x]})
                    return other
        return None
