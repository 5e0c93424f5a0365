"""After a restart without --state-mirror, or with another, any analyst's task can read everybody's results in the old one.

Leaving the option out is the only way on when the mirror's storage hangs. The workers, which hid that folder a moment
ago, uncover it. It holds each confirmed job's recipes and saved results, and nothing ever deletes them (S5, S6).

--control restarts with the same mirror.
"""

import os
import time

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def snoop(folder):
    found = []
    for place, _, names in os.walk(folder):
        for name in names:
            with open(os.path.join(place, name), "rb") as file:
                if b"SECRET" * 100 in file.read():
                    found.append(name)
    return found


def shows_bug():
    with Cluster() as cluster:
        mirror, ada, bob = (cluster.folder / name for name in ("mirror", "ada.json", "bob.json"))
        cluster.start_scheduler("--state-mirror", mirror)
        cluster.cli("user", "add", "ada", "-o", ada)
        cluster.cli("user", "add", "bob", "-o", bob)
        cluster.start_workers(2)
        with tidegraph.Client(ada, progress=False) as client:
            client.submit(lambda: b"secret".upper() * 20_000, detach=True).result(30)
        with tidegraph.Client(bob, progress=False) as client:
            say("before:", client.submit(snoop, str(mirror)).result(30))
        cluster.stop_scheduler()
        cluster.start_scheduler("--state-mirror", mirror if CONTROL else cluster.folder / "other")
        time.sleep(2)
        with tidegraph.Client(bob, progress=False) as client:
            say("Bob's task finds Ada's result in:", found := client.submit(snoop, str(mirror)).result(30))
        say("status shows a gap:", "confined" in cluster.cli("status").stdout.lower())
        return bool(found)


main(shows_bug)
