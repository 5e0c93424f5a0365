"""Read the recorded runs, and say which code each was measured on."""

import csv
import functools
import json
import re
import subprocess
from collections import defaultdict
from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

Row = dict[str, Any]
FOLDER = Path(__file__).parents[1] / "results"


def read(name: str) -> list[Row]:
    """The rows of a CSV file, of a JSON file that is a list, or of one with a row on each line."""
    text = (FOLDER / name).read_text()
    if name.endswith(".jsonl"):
        return list(map(json.loads, text.splitlines()))
    return json.loads(text) if name.endswith(".json") else list(csv.DictReader(text.splitlines()))


def grouped(rows: Iterable[Row], *columns: str) -> dict[tuple[Any, ...], list[Row]]:
    groups = defaultdict(list)
    for row in rows:
        groups[tuple(row[column] for column in columns)].append(row)
    return dict(groups)


def newest_first(rows: Iterable[Row]) -> list[Row]:
    """By the date of their code. Among runs of one commit, the last recorded comes first."""
    return sorted(rows, key=lambda row: _dates()[row["commit"]])[::-1]


def version(commit: str) -> str:
    """What the documents call a commit."""
    return _dates()[commit]


def date_new_commits() -> None:
    """Add to ``commits.csv``, which lets the pages be checked without the repository's history."""
    named = set()
    for path in FOLDER.iterdir():
        if path.suffix in (".csv", ".json", ".jsonl"):
            named |= {row.get("commit") for row in read(path.name) if isinstance(row, dict)}
        elif path.suffix == ".txt":
            named |= set(re.findall(r"^Soak of commit (\w+)", path.read_text()))
    dates = _dates()
    for commit in named - {None, "", *dates}:
        command = ["git", "-C", FOLDER, "show", "--no-patch", "--format=%ct", commit.rstrip("+")]
        when = datetime.fromtimestamp(int(subprocess.check_output(command)), UTC)
        dates[commit] = f"{when:%Y-%m-%d %H:%M}"
    lines = [f"{commit},{dates[commit]}\n" for commit in sorted(dates, key=dates.get)]
    (FOLDER / "commits.csv").write_text("commit,date\n" + "".join(lines))


@functools.cache
def _dates() -> dict[str, str]:
    return {row["commit"]: row["date"] for row in read("commits.csv")}
