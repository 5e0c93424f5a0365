"""``state.changes`` turns an earlier format's core and ledger into today's, field for field."""

import gc
import sys

import msgspec
import pytest

from tests.upgrade.make_states import HOME
from tests.upgrade.test_earlier_states import recover, unpack
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.runtime.scheduler.state import changes, files, upgrade
from tidegraph.runtime.scheduler.state.ledger import GraphEntry


@pytest.fixture(autouse=True)
def unrefused(monkeypatch):
    """As in ``upgrade_in``."""
    monkeypatch.setattr(changes, "imports_again", lambda _: False)


def parts_of(core) -> list:
    """Every object of the core's own classes, other than records."""
    found, seen = [core], {id(core)}
    for holder in found:  # which grows
        for part in gc.get_referents(holder):
            if id(part) not in seen and not callable(part):
                seen.add(id(part))
                found.append(part)
    return [x for x in found if type(x).__module__.startswith("tidegraph.core.")]


def differences(core) -> set[str]:
    found = set()
    for part in parts_of(core):
        kind = type(part)
        wanted = set().union(*map(files.fields_of, kind.__mro__))
        found |= {f"ADDED lacks {kind.__name__}.{x}" for x in wanted if not hasattr(part, x)}
        stale = getattr(part, "__dict__", {}).keys() - wanted - set(dir(kind))
        found |= {f"DROPPED lacks {kind.__name__}.{x}" for x in stale}
    return found


_STOPPED = [
    *("datasets", "datasets-4", "datasets-4-saved", "midway-4"),
    *("datasets-5", "datasets-5-saved", "datasets-5-drained", "midway-5", "writing-5"),
]


@pytest.mark.parametrize("case", _STOPPED)
def test_every_object_has_todays_fields_and_no_others(tmp_path, case):
    unpack(case, tmp_path)
    assert differences(recover(tmp_path).core) == set()


@pytest.mark.parametrize("case", _STOPPED)
def test_a_stopped_state_opens_whatever_the_core_would_decide(tmp_path, monkeypatch, case):
    monkeypatch.setattr(SchedulerCore, "step", lambda *_: pytest.fail("a step was replayed"))
    unpack(case, tmp_path)
    assert recover(tmp_path).ledger.jobs()


def test_one_line_adds_a_field_drops_one_or_changes_a_record(tmp_path, monkeypatch):
    def entry(*fields):
        return GraphEntry(*fields[:3], fields[3].upper(), *fields[4:])

    monkeypatch.setitem(changes.ADDED, "User.initial", lambda old: old.name[0])
    monkeypatch.setattr(changes, "DROPPED", changes.DROPPED | {"User.weight"})
    monkeypatch.setitem(changes.RECORDS, "GraphEntry", entry)
    unpack("midway-4", tmp_path)
    state = recover(tmp_path)
    assert state.core.users["ada"].initial == "a" and "weight" not in vars(state.core.users["ada"])
    assert {graph.user for graph in state.ledger.jobs()} == {"ADA"}
    assert differences(state.core) - {"ADDED lacks User.weight"} == {"DROPPED lacks User.initial"}


def test_the_record_of_a_half_written_file_is_kept(tmp_path):
    unpack("midway-4", tmp_path)
    (entry,) = recover(tmp_path).ledger.files.values()
    assert (entry.user, entry.file.path) == ("ada", bytes(HOME / "day.txt"))


@pytest.mark.parametrize("step", ["write_private", "finish"], ids=["before", "after"])
@pytest.mark.parametrize("case", ["datasets-4", "datasets-4-killed", "datasets-5"])
def test_a_crash_in_the_upgrade_loses_nothing(tmp_path, monkeypatch, case, step):
    def contents(state) -> tuple:
        data = sorted((x.graph, msgspec.msgpack.encode(x)) for x in state.user_data())
        return data, sorted(state.core.detached), sorted(state.core.datasets)

    def crash(*arguments, **_):
        if step == "write_private" or not arguments[1].earlier:
            sys.exit()

    for home in ("calm", "crashed"):
        unpack(case, tmp_path / home)
    expected = contents(recover(tmp_path / "calm"))
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(upgrade, step, crash)
        recover(tmp_path / "crashed")
    assert contents(recover(tmp_path / "crashed", 1 << 41)) == expected
    assert contents(recover(tmp_path / "crashed", 1 << 42)) == expected
    assert all(expected)
