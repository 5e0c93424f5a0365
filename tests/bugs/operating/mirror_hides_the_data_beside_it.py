"""--state-mirror on the lab's shared folder hides all of that folder from tasks, and a listing is silently empty.

The mirror writes only in a subfolder of its own, as checkpoints do. But workers hide the whole folder (B1, B4).

--control gives the same folder as --checkpoint-dir instead.
"""

import glob

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        (data := cluster.folder / "scratch" / "data").mkdir(parents=True)
        for n in range(3):
            (data / f"{n}.csv").write_text("1\n")
        started = cluster.start_scheduler("--checkpoint-dir" if CONTROL else "--state-mirror", data.parent)
        cluster.start_workers(1)
        with tidegraph.Client(cluster.file, progress=False) as client:
            say("files, of 3:", count := len(client.submit(glob.glob, f"{data}/*.csv").result(30)))
        say("warnings:", [line for line in started.log.read_text().splitlines() if " INFO " not in line])
        return count != 3


main(shows_bug)
