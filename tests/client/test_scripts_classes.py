"""A script's classes and globals mean the same in its tasks, whatever it opens or debugs."""

import subprocess
import sys

import pytest

from tidegraph import LocalCluster

pytestmark = pytest.mark.slow

DEFINITIONS = """
import dataclasses, enum, gc, sys
import dask, dask.bag as db, pytest
from tidegraph import Client, TaskError

client = Client(sys.argv[1], progress=False)
MISSING, OFFSET = object(), 0

class Kind(enum.Enum):
    RAIN, SNOW = 0, 1

@dataclasses.dataclass
class Report:
    class Flag(Exception):
        pass

    day: int
    kind: Kind
    depth: object
    gain = 1

    def value(self):
        if self.day < 0:
            raise self.Flag
        return self.day * self.gain + OFFSET

def parse(day):
    return Report(day, Kind(day % 2), MISSING)

def is_ours(x):
    return x == parse(x.day) and x.kind is Kind(x.day % 2) and x.depth is MISSING

def check(reports):
    here = reports.compute()
    assert reports.map(is_ours).compute() == list(map(is_ours, here)) == [True] * 4
    assert reports.map(lambda x: x.value()).compute() == [parse(x).value() for x in range(4)]
"""


@pytest.fixture(scope="module")
def run():
    def script(text):
        command = sys.executable, "-c", DEFINITIONS + text, cluster.cluster_file
        subprocess.run(command, check=True, timeout=120)

    with LocalCluster(1) as cluster:
        script("client.publish_dataset(first=db.range(4, 2).map(parse).persist())")
        yield script


def test_a_datasets_objects_are_of_each_later_runs_classes(run):
    run("""
check(first := client.get_dataset("first"))
OFFSET, Report.gain = 273, 2
check(first)
check(kept := first.filter(bool).persist())
OFFSET = 100
check(kept)
client.publish_dataset(same=first, derived=kept)
""")
    run("check(client.get_dataset('same'))")
    run("check(client.get_dataset('derived'))")


def test_a_class_that_cannot_be_sent_refuses_only_the_data_that_holds_it(run):
    run("""
first, OFFSET = client.get_dataset("first"), bytes(3 << 20)
assert db.range(4, 2).persist().sum().compute() == 6
with pytest.raises(TaskError, match="Report of an earlier run"):
    first.map(lambda x: x.day).compute()
""")


def test_published_functions_follow_globals_for_as_long_as_they_are_published(run):
    run("""
client.publish_dataset(models=db.range(2, 2).map(lambda x: lambda: x + OFFSET).persist())
client.publish_dataset(again=client.get_dataset("models"))
client.unpublish_dataset("models")
for OFFSET in (273, 100):
    gc.collect()
    assert client.get_dataset("again").map(lambda f: f()).compute() == [OFFSET, OFFSET + 1]
""")


@pytest.mark.parametrize("call", ["parse(-1).value", "dask.delayed(parse(-1).value)()"])
def test_debugging_leaves_the_scripts_classes_alone(run, call):
    run(f"""
failed, Report.gain = client.submit({call}), 2
before = dict(vars(Report))
with pytest.raises(Report.Flag):
    client.recreate_error_locally(failed)
assert dict(vars(Report)) == before
OFFSET = 273
assert client.submit(parse(1).value).result() == parse(1).value() == 275
""")
