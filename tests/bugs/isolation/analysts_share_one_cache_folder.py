"""Two analysts each keep their own region's mask in their own cache folder, which platformdirs names.
Alice's task fills hers. Bob's task then silently uses her mask, since a confined worker has one
stand-in for ``~/.cache``, for all users.

With --control Alice runs nothing.
"""

import platformdirs
from kit import CONTROL, main
from kit.isolation import Cluster


def mask(region):
    path = platformdirs.user_cache_path("regrid", ensure_exists=True) / "mask.txt"
    if not path.exists():
        path.write_text(region)
    return path.read_text()


def check():
    with Cluster(1) as cluster:
        if not CONTROL:
            cluster.client("alice").submit(mask, "arctic").result(120)
        got = cluster.client("bob").submit(mask, "tropics").result(120)
        if got != "tropics":
            return f"Bob's task used the mask of the {got}"


main(check)
