"""Give NumPy's and Dask's functions a large chunk one *tile* at a time.

Each step of a formula makes an array as large as the chunk, and a mean makes several. With every
slot busy those fill the memory bus, while a tile's stay in the cache. The libraries' own functions
still do all the arithmetic, and only where each cell is known to get the same bits.

``promises`` gathers a task's calls, ``rules`` says which may be cut and how, and ``tiling`` makes
them. ``groups`` does the like for numbagg. See journal/tiles.md.
"""

from tidegraph.graph.recipes import deferring
from tidegraph.integrations.in_executor.tiles import groups
from tidegraph.integrations.in_executor.tiles.promises import Promises


def install() -> None:
    deferring.make = Promises
    groups.hooks.activate(True)
