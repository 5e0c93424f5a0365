"""A reader finds a set as its maker left it, and the fingerprint tells two orders apart."""

import os
import pickle
import random
import subprocess
import sys

import numpy as np
import pytest

from tidegraph.values import decode, encode, fingerprint
from tidegraph.values.segments import LARGE


class Node:
    """Hashes by address."""

    def __init__(self, name, *parents):
        self.name, self.parents = name, set(parents)


class Stations(set):
    pass


class FrozenStations(frozenset):
    pass


def copy_of(value):
    return decode(bytes(encode(value)))


def mark(value):
    return fingerprint(value, encode(value))


def names(nodes):
    return [node.name for node in nodes]


def some_members(draw):
    forms = [lambda n: n * 64, str, lambda n: n / 7]
    return [draw.choice(forms)(draw.randrange(-99, 99)) for _ in range(draw.choice([0, 1, 4, 90]))]


@pytest.mark.parametrize("kind", [set, Stations])
def test_a_copy_behaves_as_the_original_whatever_its_history(kind):
    draw = random.Random(0)
    for _ in range(300):
        added, pops, later = some_members(draw), draw.choice([0, 1, 40]), some_members(draw)
        original = kind(added)
        for _ in range(min(pops, len(original))):
            original.pop()
        copy, frozen = copy_of([original, frozenset(original)])
        assert (type(copy), type(frozen)) == (kind, frozenset)
        assert list(frozen) == list(frozenset(original))
        assert list(copy) == list(original)
        assert all(member in copy for member in original)
        assert list(copy | set(later)) == list(original | set(later))
        copy.update(later)
        original.update(later)
        assert [copy.pop() for _ in list(copy)] == [original.pop() for _ in list(original)]


@pytest.mark.parametrize(
    "wrap",
    [
        lambda s: s,
        Stations,
        lambda s: {"k": [frozenset(s), np.arange(3)]},
        lambda s: {(1, frozenset(s))},
        lambda s: (s, np.zeros(LARGE)),
        lambda s: np.array([s, None]),
    ],
)
def test_the_fingerprint_covers_the_order(wrap):
    assert mark(wrap(set(range(0, 9, 8)))) != mark(wrap(set(range(8, -1, -8))))
    assert mark(wrap(set(range(0, 9, 8)))) == mark(wrap(set(range(0, 9, 8))))


@pytest.mark.parametrize("kind", [set, frozenset])
def test_objects_that_hash_by_address_keep_their_order(kind):
    nodes = kind(Node(name) for name in range(200))
    copy = copy_of(nodes)
    assert isinstance(copy, kind)
    assert names(copy) == names(copy_of(copy)) == names(copy.copy()) == names(nodes)
    assert names(copy - {next(iter(copy))}) == names(nodes)[1:]
    assert mark(copy) == mark(nodes)
    assert type(pickle.loads(pickle.dumps(copy))) is kind


def test_such_a_set_can_still_be_changed():
    nodes = {Node(name) for name in range(50)}
    copy, same = copy_of([nodes, nodes])
    assert copy is same
    assert copy.pop().name == names(nodes)[0]
    copy.add(Node("added"))
    copy |= {Node("joined")}
    copy.discard(next(iter(copy)))
    assert names(copy) == names(copy_of(copy)) == [*names(nodes)[2:], "added", "joined"]


@pytest.mark.parametrize("kind", [Stations, FrozenStations])
def test_a_subclass_keeps_the_order_of_such_objects_too(kind):
    nodes = kind(Node(name) for name in range(200))
    nodes.network = "north"
    copy = copy_of(nodes)
    for each in copy, copy_of(copy):
        assert isinstance(each, kind) and each.network == "north"
        assert names(each) == names(nodes)
    assert repr(copy).startswith(f"{kind.__name__}({{")
    assert mark(copy) == mark(nodes)
    plain = pickle.loads(pickle.dumps(copy))
    assert (type(plain), vars(plain), len(plain)) == (kind, vars(nodes), 200)


@pytest.mark.parametrize("kind", [set, frozenset])
def test_members_may_lead_back_to_their_set(kind):
    nodes = kind(Node(name) for name in range(20))
    for node in nodes:
        node.group = nodes
    copy = copy_of(nodes)
    assert names(copy) == names(nodes)
    assert all(node.group is copy for node in copy)
    member = copy_of(next(iter(nodes)))
    assert member in member.group
    assert names(member.group) == names(nodes)


def test_an_object_that_many_sets_lead_to_is_visited_a_few_times():
    visits = []

    class Counted(Node):
        def __reduce__(self):
            visits.append(self)
            return Node, (self.name,), vars(self)

    first = second = Counted(0)
    for depth in range(14):
        first, second = Counted(depth, first, second), Counted(depth, first, second)
    mark(first)
    assert len(visits) <= 2 * len(set(visits))


def test_text_from_an_interpreter_with_another_seed_keeps_its_order():
    script = (
        "import sys; from tidegraph.values import encode; made = {(str(n), n) for n in range(50)};"
        "sys.stdout.buffer.write(encode((made, list(made), set(range(0, 5000, 64)))))"
    )
    environment = os.environ | {"PYTHONHASHSEED": "77"}
    blob = subprocess.check_output([sys.executable, "-c", script], env=environment)
    copy, order, numbers = decode(blob)
    assert isinstance(copy, set)
    assert copy == {(str(n), n) for n in range(50)}
    assert list(copy) == list(copy_of(copy)) == order
    assert type(pickle.loads(pickle.dumps(copy))) is set
    assert type(numbers) is set  # whose hashes are the same everywhere
