"""`tidegraph up` refuses a file whose `hide` under [worker] only has another order than its own.

In the control the orders are the same.
"""

import json

from kit import CONTROL, main, until
from kit.operating import Cluster
from kit.processes import TIDEGRAPH


def check():
    with Cluster() as cluster:
        for name in "ab":
            (cluster.folder / name).mkdir()
        hidden = [str(cluster.folder / name) for name in "ab"]
        top, own = map(json.dumps, (hidden, hidden if CONTROL else hidden[::-1]))
        (file := cluster.folder / "s.toml").write_text(f"hide = {top}\n[worker]\nhide = {own}")
        options = ["--cluster-file", cluster.file, "--listen", "127.0.0.1:0", "--workers", "1"]
        up = cluster.spawn("up", [*TIDEGRAPH, "up", "--config", file, *options])
        until(lambda: cluster.is_up(up) or up.poll() is not None, 90, "its start")
        up.terminate()
        if "is not for up" in up.log.read_text():
            return "it refused settings that agree"


main(check)
