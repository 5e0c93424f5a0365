"""An operator who gives up a state as the refusal says leaves everybody's results in it open to any analyst's task (S5, S6).

A start with another --state-dir is refused, and says to delete state-home.json. That file is also the only record of the former state and
mirror, which the documents say stay hidden. Workers that hid the state a moment ago uncover it.

--control cancels the job first, so that nothing is refused.
"""

import os
import re

from kit import CONTROL, HarnessError, main, say
from kit.operating import Cluster

import tidegraph


def snoop(*folders):
    paths = [os.path.join(place, name) for folder in folders for place, _, names in os.walk(folder) for name in names]
    return [path for path in paths if b"SECRET" in open(path, "rb").read()]


def shows_bug():
    with Cluster() as cluster:
        old, new, mirror, ada, bob = (cluster.folder / x for x in ("old", "new", "mirror", "ada.json", "bob.json"))
        cluster.start_scheduler("--state-dir", old, "--state-mirror", mirror)
        cluster.cli("user", "add", "ada", "-o", ada)
        cluster.cli("user", "add", "bob", "-o", bob)
        cluster.start_workers(1)

        def look():
            with tidegraph.Client(bob, progress=False) as client:
                return client.submit(snoop, str(old), str(mirror)).result(60)

        with tidegraph.Client(ada, progress=False) as client:
            (job := client.submit(lambda: b"secret".upper() * 20_000, detach=True)).result(30)
            if look():
                raise HarnessError("tasks are not confined here")
            if CONTROL:
                job.cancel()
        cluster.stop_scheduler()
        while (started := cluster.start_scheduler("--state-dir", new, must=False)).poll() is not None:
            say(refusal := started.log.read_text().strip())
            cluster.cli("give-up", re.search(r"give-up (\S+)`", refusal)[1])
        say("Bob's task reads:", found := look())
        return any("results-" in path for path in found)


main(shows_bug)
