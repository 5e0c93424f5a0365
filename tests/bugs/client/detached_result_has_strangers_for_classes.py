"""A detached job that is collected after a kernel restart gives objects of look-alike classes.

The same script runs twice, first to submit and then to collect. Its enum members and dataclasses in
the result do not equal its own, so filters and lookups silently find nothing.
With --control one process does both.
"""

import sys

from kit import CONTROL, main_with_exit_hooks

import dataclasses
import enum

import dask
from kit import program

from tidegraph import Client, LocalCluster


class Kind(enum.Enum):
    WET = 1
    DRY = 2


@dataclasses.dataclass(frozen=True)
class Site:
    name: str


def survey():
    return {Site("Oslo"): Kind.WET, Site("Bergen"): Kind.WET}


def summary(found):
    return sum(kind == Kind.WET for kind in found.values()), Site("Oslo") in found


def submit(client):
    return client.submit(dask.delayed(survey)(), detach=True).id


def check():
    if "--submit" in sys.argv:
        with Client(sys.argv[-1]) as client:
            print(submit(client))
        return []
    with LocalCluster(1, dashboard_address=None) as cluster, Client(cluster) as client:
        if CONTROL:
            job = submit(client)
        else:
            job = program(__file__, "--submit", cluster.cluster_file, seconds=60)[1].split()[0]
        got, serial = summary(client.job(job).result(60)), summary(survey())
    return [] if got == serial else [f"(wet sites, has Oslo) = {got}, serially {serial}"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
