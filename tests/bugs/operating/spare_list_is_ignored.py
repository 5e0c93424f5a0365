"""The spare list of users is ignored beside a damaged or old list, unless a mirror answers (S3, D2, B10).

By default the list is cut short while the scheduler is down. It starts, shuts every analyst out, and a running graph is lost.
With --old the operator mends the list from last night's backup. An analyst who was revoked since is let in, though the spare says otherwise.

--control deletes the list instead, and then the spare is used.
"""

import sys
import time

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def is_admitted(file):
    try:
        with tidegraph.Client(file, progress=False) as client:
            return client.submit(abs, -1).result(60) == 1
    except (tidegraph.TidegraphError, OSError) as error:
        say(file.name, repr(error))
        return False


def shows_bug():
    with Cluster() as cluster:
        listed, ada, eve = cluster.state.parent / "users", cluster.folder / "ada.json", cluster.folder / "eve.json"
        cluster.start_scheduler()
        cluster.start_workers(1)
        cluster.cli("user", "add", "ada", "-o", ada)
        cluster.cli("user", "add", "eve", "-o", eve)
        backup = listed.read_bytes()
        cluster.cli("user", "revoke", "eve")
        with tidegraph.Client(ada, progress=False, outage_timeout=60) as client:
            running = client.submit({"x": (time.sleep, 4)}, "x")
            time.sleep(1)
            cluster.stop_scheduler()
            if CONTROL:
                listed.unlink()
            else:
                listed.write_bytes(backup if "--old" in sys.argv else backup[:20])
            cluster.start_scheduler()
            try:
                running.result(60)
            except (tidegraph.TidegraphError, TimeoutError) as error:
                say("the running graph:", repr(error))
                return True
        say("admitted, of ada and eve:", admitted := [is_admitted(ada), is_admitted(eve)])
        return admitted != [True, False]


main(shows_bug)
