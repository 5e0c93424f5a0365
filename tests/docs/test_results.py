"""The documents' figures are those in ``benchmarks/results/``."""

import re

from benchmarks.publish import pages
from tests.docs.pages import DOCS

_ADVICE = "run python -m benchmarks.publish"


def test_the_tables_are_current():
    assert not list(pages.stale_pages()), _ADVICE


def test_the_charts_are_current():
    assert not pages.stale_charts(), _ADVICE


def test_only_the_baselines_are_named_by_commit():
    text = "".join(page.read_text() for page in [DOCS.parent / "README.md", *DOCS.glob("*.md")])
    hashes = re.findall(r"\b(?=[a-f]*\d)(?=\d*[a-f])[0-9a-f]{7}\b", text)
    assert set(hashes) <= {"6ea1162", "577b56e"}


def test_the_headline_is_in_its_table():
    readme = (DOCS.parent / "README.md").read_text()
    headline = re.search(r"\*\*A night .* ends in (\d+) to (\d+) s", readme).groups()
    runs = re.search(r"^\| Tidegraph \| (.*?) \|", readme, re.M)[1].split(", ")
    assert headline == tuple(f"{pick(map(float, runs)):.0f}" for pick in (min, max))
