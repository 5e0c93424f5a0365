"""An analyst's script with sentinels. An earlier release ran it to publish, and today's to read."""

import json
import sys
from pathlib import Path

import dask
import dask.bag as db

from tidegraph import Client

MISSING = object()
FAULTY = object()


class Flags:
    ESTIMATED = object()


def reading(day):
    return MISSING if day == 1 else FAULTY if day == 2 else Flags.ESTIMATED if day == 3 else day


def label(value):
    names = {"missing": MISSING, "faulty": FAULTY, "estimated": Flags.ESTIMATED}
    return next((name for name, sentinel in names.items() if value is sentinel), repr(value))


def publish(client: Client) -> dict[str, str]:
    made = db.from_sequence(range(5), npartitions=2).map(reading)
    given = db.from_sequence(list(map(reading, range(5))), npartitions=2)
    client.publish_dataset(made=client.persist(made), given=client.persist(given))
    client.publish_dataset(listed=list(map(reading, range(5))), unmade=made)
    client.publish_dataset(whole=client.persist(db.from_sequence([0, 4], npartitions=2)))
    (job := client.submit(made, detach=True)).wait()
    return {"job": job.id}


def attempt(function):
    try:
        return function()
    except Exception as error:
        return str(error)


def read(client: Client, job: str) -> dict:
    """What the script makes of each, and what its tasks do."""
    found = {}
    for name in ("whole", "given", "made", "listed", "unmade"):
        found[name] = attempt(lambda: list(map(label, dask.compute(client.get_dataset(name))[0])))  # noqa: B023
        if name != "listed":
            in_tasks = attempt(lambda: client.get_dataset(name).map(label).compute())  # noqa: B023
            found[f"{name}, in tasks"] = in_tasks
    return found | {"job": attempt(lambda: list(map(label, client.job(job).result())))}


if __name__ == "__main__":
    with Client(sys.argv[1], progress=False) as ada:
        if sys.argv[2:]:
            print(json.dumps(read(ada, sys.argv[2])))
        else:
            Path("sentinel-jobs.json").write_text(json.dumps(publish(ada)))
