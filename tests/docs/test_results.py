"""The documents' figures are those in ``benchmarks/results/``."""

import re

from benchmarks.publish import pages
from tests.docs.pages import DOCS

_ADVICE = "run python -m benchmarks.publish"


def test_the_tables_are_current():
    assert not list(pages.stale_pages()), _ADVICE


def test_no_commit_is_named():
    text = "".join(page.read_text() for page in [DOCS.parent / "README.md", *DOCS.glob("*.md")])
    hashes = re.findall(r"\b(?=[a-f]*\d)(?=\d*[a-f])[0-9a-f]{7,8}\b", text)
    assert not hashes


def test_the_headline_is_in_its_table():
    readme = (DOCS.parent / "README.md").read_text()
    headline = re.search(r"^## How fast it is\n\n\*\*(.*?)\*\*", readme, re.M)[1]
    night = (DOCS / "performance.md").read_text().split("## The night")[1].split("\n## ")[0]
    header, _, *rows = (line.split(" | ") for line in re.findall(r"^\|.*", night, re.M))
    runs = [set(row[header.index("Seconds")].split(", ")) for row in rows]
    claimed = set(re.findall(r"([\d.]+) s\b", headline))
    assert claimed
    quoted = [own for own in runs if own & claimed]
    assert claimed <= set().union(*quoted)
    assert all(max(own, key=float) in claimed for own in quoted), "give the slowest run too"
