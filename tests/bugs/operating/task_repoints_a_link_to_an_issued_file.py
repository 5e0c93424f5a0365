"""A task can repoint a symbolic link on the way to another analyst's issued file, and then reads her results (S5, S6).

"A symbolic link on the way to a protected path cannot be changed either", but that is not so for issued files. Ada's was
written to keys/ada.json, where keys is a link. Eve's task points it at a folder with a copy of eve's own file under that
name. Ada's next client, given the same path as ever, submits as eve, who collects the result.

--control has a plain folder there.
"""

import os

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def swap(keys, own):
    os.mkdir(fake := f"{keys}-of-eve")
    with open(f"{fake}/ada.json", "w") as file:
        file.write(own)
    try:
        os.rename(keys, f"{keys}-old")
        os.symlink(fake, keys)
    except OSError as error:
        return repr(error)
    return "done"


def shows_bug():
    with Cluster() as cluster:
        keys, eves = cluster.folder / "keys", cluster.folder / "eve.json"
        if CONTROL:
            keys.mkdir()
        else:
            (cluster.folder / "disk").mkdir()
            keys.symlink_to(cluster.folder / "disk")
        cluster.start_scheduler()
        cluster.cli("user", "add", "ada", "-o", keys / "ada.json")
        cluster.cli("user", "add", "eve", "-o", eves)
        cluster.start_workers(1)
        with tidegraph.Client(eves, progress=False) as eve:
            say("the swap:", eve.submit(swap, str(keys), eves.read_text()).result(60))
            say("gaps in status:", cluster.status()["scheduler"]["unconfined"])
            with tidegraph.Client(keys / "ada.json", progress=False) as ada:
                secret = (job := ada.submit(os.urandom, 100, detach=True)).result(60)
            try:
                say("eve has ada's result:", seen := eve.job(job.id).result(60) == secret)
            except tidegraph.ClusterError as error:
                say("eve is refused:", repr(error))
                return False
            return seen


main(shows_bug)
