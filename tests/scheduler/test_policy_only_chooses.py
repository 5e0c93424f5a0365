"""Policy writes its own notes, and nothing else in the model. The import contract does the rest.

This reads the source, following local names back to the attributes that they stand for.
"""

import ast
import inspect
from pathlib import Path

import pytest

from tidegraph.core.scheduler import policy
from tidegraph.core.scheduler.model import cluster, graph, parties, plan

FILES = sorted(Path(policy.__file__).parent.rglob("*.py"))
MUTATORS = {"add", "append", "extend", "insert", "update", "setdefault", "fromlist", "frombytes"}
MUTATORS |= {"clear", "discard", "difference_update", "pop", "popitem", "remove"}
MUTATORS |= {"fill", "move_all", "reverse", "sort"}
IN_PLACE = {"heappush", "heappop", "heapify", "at", "put", "copyto", "setattr"}
# The ways into policy's own notes, the news that it takes, and what it may count or spend.
POLICYS = {"pool", "runnable", "cutting", "working", "profile", "queues", "cuts", "share"}
POLICYS |= {"touched", "stirred", "unblocked", "counters", "budget"}


def attributes_of(*modules):
    found = set()
    for node in ast.walk(ast.parse("\n".join(map(inspect.getsource, modules)))):
        if isinstance(node, ast.ClassDef) and node.name != "Share":
            found |= {x.target.id for x in node.body if isinstance(x, ast.AnnAssign)}
        elif isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store):
            found.add(node.attr)
    return found


SAFETYS = attributes_of(cluster, graph, parties) - POLICYS - attributes_of(plan)


def last_attribute(node, aliases):
    """``view(g.size)[tasks]`` and ``g.size`` are both ``size``."""
    match node:
        case ast.Attribute(value=ast.Name("self")):
            return None
        case ast.Attribute(attr=name):
            return name
        case ast.Subscript(inner) | ast.Call(ast.Name("view"), [inner]):
            return last_attribute(inner, aliases)
        case ast.Name(name):
            return aliases.get(name)
    return None


def aliases_in(function):
    """Indexing by an array makes a copy, so only names for whole attributes are followed."""
    aliases = {}
    for node in ast.walk(function):
        if isinstance(node, ast.Assign):
            names, values = (getattr(x, "elts", [x]) for x in (node.targets[0], node.value))
            for name, value in zip(names, values, strict=False):
                if isinstance(name, ast.Name) and not isinstance(value, ast.Subscript):
                    aliases[name.id] = last_attribute(value, aliases) or aliases.get(name.id)
    return aliases


def written(node):
    match node:
        case (
            ast.Attribute(ctx=ast.Store() | ast.Del()) | ast.Subscript(ctx=ast.Store() | ast.Del())
        ):
            return node
        case ast.Call(ast.Name(name) | ast.Attribute(attr=name), [first, *_]) if name in IN_PLACE:
            return first
        case ast.Call(ast.Attribute(owner, name)) if name in MUTATORS:
            return owner
    return None


def trespasses(source):
    found = []
    for function in ast.walk(ast.parse(source)):
        if isinstance(function, ast.FunctionDef):
            aliases = aliases_in(function)
            for node in ast.walk(function):
                if last_attribute(written(node), aliases) in SAFETYS:
                    found.append(f"{function.name}: {ast.unparse(node)}")
    return found


@pytest.mark.parametrize("path", FILES, ids=lambda path: "/".join(path.parts[-2:]))
def test_policy_writes_nothing_of_safetys(path):
    assert trespasses(path.read_text()) == []


@pytest.mark.parametrize(
    "line",
    [
        "g.state[task] = DONE",
        "view(g.needed)[tasks] += 1",
        "size, holder = g.size, view(g.holder); holder[task] = 0",
        "g.copies.backups[0][task] = 0",
        "g.copies.pinned.add(task)",
        "np.add.at(view(g.missing), tasks, 1)",
        "del s.workers[name]",
        "w.load.runs -= 1",
        "heappush(g.fresh, task)",
    ],
)
def test_a_write_is_noticed(line):
    assert trespasses(f"def choose(s, g, w):\n    {line}")
