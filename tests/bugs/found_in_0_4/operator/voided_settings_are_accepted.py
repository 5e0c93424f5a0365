"""Settings that another one voids are accepted without a word.

Breaks P120: "A setting that is misspelt, of the wrong kind or voided by another is refused by name."

``--drain-space`` does nothing with ``--no-state``, so a drain that the operator has made room for
saves nothing. ``--data`` confines nothing with ``--no-confine``. ``cli/serve.py`` gives neither to
``require_on``, as it does their neighbours.

--control gives those neighbours, ``--state-mirror`` and ``--read-only``.
"""

from kit import CONTROL, Cluster, until, verdict


def is_refused(process, word, name):
    until(lambda: process.poll() is not None or word in process.log.read_text(), 60, "a start")
    refused = process.poll() is not None and name in process.log.read_text()
    print(name, "is refused" if refused else "is accepted: BUG")
    return refused


def main():
    with Cluster() as cluster:
        room = ["--state-mirror", cluster.root / "m"] if CONTROL else ["--drain-space", "100GB"]
        scheduler = cluster.launch_scheduler("--no-state", *room)
        first = is_refused(scheduler, "scheduler at ", room[0])
        if scheduler.poll() is not None:
            cluster.start_scheduler()
        guard = "--read-only" if CONTROL else "--data"
        worker = cluster.launch_worker("--no-confine", guard, cluster.work)
        return is_refused(worker, "Joined as", guard) and first


verdict(main)
