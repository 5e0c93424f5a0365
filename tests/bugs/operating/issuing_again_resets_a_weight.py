"""Issuing an analyst's file again, as the documents advise after a catch-up, silently puts their weight back to 1 (L6).

--control repeats --weight.
"""

from kit import CONTROL, main, say
from kit.operating import Cluster


def shows_bug():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.cli("user", "add", "ada", "--weight", 5, "-o", cluster.folder / "ada.json")
        say(cluster.cli("user", "add", "ada", *["--weight", 5] * CONTROL, "-o", cluster.folder / "ada.json").stdout)
        say(listed := cluster.cli("user", "list").stdout.split())
        return listed != ["ada", "5"]


main(shows_bug)
