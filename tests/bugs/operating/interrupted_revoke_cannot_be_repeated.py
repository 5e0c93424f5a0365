"""A `user revoke` that was interrupted cannot be repeated, and the analyst stays admitted (S3).

Ctrl-C comes between the command's two writes, as a full or failing disk could. The operator repeats the command. It says that there is no
such user, and the running scheduler goes on admitting that analyst.

The tester sent a real signal, which is a race. --control has no first command.
"""

import json
import time

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        spare, file = cluster.state.parent / "users.spare", cluster.folder / "eve.json"
        cluster.start_scheduler()
        cluster.start_workers(1)
        cluster.cli("user", "add", name := "eve", "-o", file)
        if not CONTROL:  # what the first of the two writes leaves
            spare.write_text(json.dumps([x | {"name": ""} for x in json.loads(spare.read_text())]))
        again = cluster.cli("user", "revoke", name, check=False)
        say("again:", again.returncode, again.stdout, again.stderr)
        time.sleep(3)
        try:
            with tidegraph.Client(file, progress=False) as client:
                say("the analyst ran a task:", client.submit(abs, -1).result(30))
                return True
        except (tidegraph.TidegraphError, OSError) as error:
            say(repr(error))
            return False


main(shows_bug)
