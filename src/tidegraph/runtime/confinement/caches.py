"""Give each analyst their own part of a worker's stand-in for ``~/.cache``."""

import contextlib
import hashlib
import os
from typing import Final

PREFIX: Final = "tidegraph-cache-"


def enter(owner: str) -> None:
    """In an executor, once it is known whose it is. A folder that somebody has chosen stays."""
    if os.path.basename(shared := os.getenv("XDG_CACHE_HOME", "")).startswith(PREFIX):
        own = os.path.join(shared, hashlib.sha256(owner.encode()).hexdigest()[:16])
        with contextlib.suppress(OSError):
            os.makedirs(own)
        os.environ["XDG_CACHE_HOME"] = own
