"""The runner's side of pytest. It lists the tests, or runs some and tells how each went at once."""

import gc
import json
import zlib
from pathlib import Path

import pytest

_THRESHOLDS = gc.get_threshold()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--list-to", type=Path, help="write the collected tests to this file")
    parser.addoption("--part", help="like 0/8: collect only that share of the folders' files")
    parser.addoption("--job", type=Path, help="run the tests that this folder lists")


@pytest.hookimpl(tryfirst=True)
def pytest_load_initial_conftests() -> None:
    """Imports leave little garbage, and searching for it is a fifth of a job's start."""
    gc.set_threshold(0)  # not ``disable``, which Dask would note, and repeat after every slice


def pytest_collection_finish() -> None:
    gc.freeze()
    gc.set_threshold(*_THRESHOLDS)


def pytest_configure(config: pytest.Config) -> None:
    if path := config.option.list_to:
        config.pluginmanager.register(_Listing(path))
    if folder := config.option.job:
        tests = json.loads((folder / "tests.json").read_text())
        config.args = [tests[0].partition("::")[0]]
        config.pluginmanager.register(_Job(tests, folder / "reports.jsonl"))


def pytest_ignore_collect(collection_path: Path, config: pytest.Config) -> bool | None:
    if config.option.part and collection_path.is_file():
        part, parts = map(int, config.option.part.split("/"))
        if zlib.crc32(bytes(collection_path)) % parts != part:
            return True
    return None


def stage_of(item: pytest.Item) -> str:
    for stage in ("fuzz", "soak"):
        if item.get_closest_marker(stage):
            return stage
    if not item.get_closest_marker("slow"):
        return "quick"
    return "bugs" if item.nodeid.startswith("tests/bugs/") else "slow"


class _Listing:
    """A file that cannot be collected is listed as a test of no stage, which will never report."""

    def __init__(self, path: Path) -> None:
        self._path, self._listed = path, []

    def pytest_collectreport(self, report: pytest.CollectReport) -> None:
        if report.failed:
            self._listed.append((report.nodeid, "", 0))

    def pytest_collection_finish(self, session: pytest.Session) -> None:
        for item in session.items:
            mark = item.get_closest_marker("own_cores")
            self._listed.append((item.nodeid, stage_of(item), mark.args[0] if mark else 0))
        self._path.write_text(json.dumps(self._listed))


class _Job:
    def __init__(self, tests: list[str], reports: Path) -> None:
        self._tests, self._reports = set(tests), reports

    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        items[:] = [item for item in items if item.nodeid in self._tests]

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        outcome, text = report.outcome, ""
        if report.failed:
            captured = [f"--- {title}\n{content}" for title, content in report.sections]
            text = "\n".join([report.longreprtext, *captured])
        elif report.skipped and hasattr(report, "wasxfail"):
            outcome = "xfailed"
        elif report.skipped:
            text = report.longrepr[2]
        elif report.when != "call":
            outcome = ""
        with self._reports.open("a") as file:
            file.write(json.dumps([report.nodeid, outcome, report.duration, text]) + "\n")
