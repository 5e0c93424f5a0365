"""Run Dask distributed's own tests of its futures on Tidegraph.

    python -m benchmarks.parts.distributed_tests CHECKOUT/distributed/tests [NAME ...]

Most are coroutines, for an asynchronous client. They are rewritten to block, with ``await future``
as ``future.result()``. A test applies if it needs only a client, and calls only what ours has. One
that looks into Dask's scheduler, its workers or a private attribute does not. Nor does one that
needs Dask's events, or a client inside a task.
"""

import ast
import asyncio
import itertools
import signal
import sys
import traceback
import types
import warnings
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import tidegraph

_FILES = ["test_client.py", "test_as_completed.py", "test_client_executor.py"]
_CALLS = {"submit", "map", "gather", "scatter", "cancel", "get_executor"}
_CLIENTS = {"c", "client"}
_DASKS_OWN = {"Event", "get_client", "get_worker", "secede", "_dynamic_workload", "workers"}
_SECONDS = 15
_OURS = ["Future", "as_completed", "fire_and_forget", "futures_of", "wait"]


class _Blocking(ast.NodeTransformer):
    def visit_Await(self, node: ast.Await) -> ast.AST:
        if getattr(getattr(node.value, "func", None), "attr", "") == "scatter":
            return self.visit(node.value)
        return ast.Call(ast.Name("awaited", ast.Load()), [self.visit(node.value)], [])

    def visit(self, node: ast.AST) -> Any:
        node = super().visit(node)
        if type(node).__name__.startswith("Async"):
            return getattr(ast, type(node).__name__.removeprefix("Async"))(**vars(node))
        if isinstance(node, ast.comprehension):
            node.is_async = 0
        return node


def _awaited(value: Any) -> Any:
    if hasattr(value, "result"):
        return value.result()
    return asyncio.run(value) if asyncio.iscoroutine(value) else value


def _applies(test: ast.FunctionDef | ast.AsyncFunctionDef) -> bool:
    parameters = {argument.arg for argument in test.args.args}
    body = [node for statement in test.body for node in ast.walk(statement)]
    names = [node for node in body if isinstance(node, ast.Name)]
    assigned = {name.id for name in names if isinstance(name.ctx, ast.Store)}
    attributes = [node for node in body if isinstance(node, ast.Attribute)]
    calls = {a.attr for a in attributes if getattr(a.value, "id", "") in _CLIENTS}
    private = any(a.attr.startswith("_") and not a.attr.endswith("__") for a in attributes)
    marks = " ".join(map(ast.unparse, test.decorator_list))
    return (
        bool(parameters & _CLIENTS and calls & _CALLS)
        and all(hasattr(tidegraph.Client, call) for call in calls)
        and not {name.id for name in names} & (parameters - _CLIENTS - assigned)
        and not _DASKS_OWN & {name.id for name in names}
        and not (private or "skip(" in marks or "xfail" in marks)
    )


def _tests(path: Path) -> Iterator[tuple[str, Any, int]]:
    """Each test's name, its function if it applies, and how many parameters that has."""
    tree, module = ast.parse(path.read_text()), types.ModuleType(path.stem)
    scope, tests = vars(module), []
    for node in tree.body:
        if getattr(node, "name", "").startswith("test_"):
            tests.append(node)
            continue
        try:
            exec(compile(ast.Module([node], []), path.name, "exec"), scope)
        except ImportError as error:
            print(f"{path.name}: {error}", file=sys.stderr)
    theirs = [n for n in _OURS if getattr(scope.get(n), "__module__", "").startswith("distributed")]
    scope |= {name: getattr(tidegraph, name) for name in theirs}
    scope |= {"awaited": _awaited, "FutureCancelledError": tidegraph.FutureCancelled}
    for test in tests:
        if not _applies(test):
            yield test.name, None, 0
            continue
        test.decorator_list = []
        rewritten = ast.fix_missing_locations(ast.Module([_Blocking().visit(test)], []))
        exec(compile(rewritten, str(path), "exec"), scope)
        yield test.name, scope[test.name], len(test.args.args)


def _time_out(*_: object) -> None:
    raise KeyboardInterrupt(f"not done in {_SECONDS} s")


def main() -> None:
    folder, chosen = Path(sys.argv[1]), sys.argv[2:]
    counts: Counter[str] = Counter()
    signal.signal(signal.SIGALRM, _time_out)
    warnings.simplefilter("ignore")
    with tidegraph.LocalCluster(2) as cluster:
        for name, test, width in itertools.chain(*[_tests(folder / file) for file in _FILES]):
            if test is None or (chosen and name not in chosen):
                counts["do not apply"] += 1
                continue
            parameters = test.__code__.co_varnames[:width]
            signal.alarm(_SECONDS)
            try:
                with tidegraph.Client(cluster, progress=False) as client:
                    test(*[client if parameter in _CLIENTS else None for parameter in parameters])
                counts["pass"] += 1
            except BaseException as error:
                counts["fail"] += 1
                frames = traceback.extract_tb(error.__traceback__)
                line = [frame.line for frame in frames if frame.name == name][-1]
                print(f"{name}: {line}: {type(error).__name__}: {str(error)[:100]!r}", flush=True)
            signal.alarm(0)
    print(", ".join(f"{count} {outcome}" for outcome, count in sorted(counts.items())))


if __name__ == "__main__":
    main()
