"""The code blocks of the documentation's pages."""

import re
from pathlib import Path

DOCS = Path(__file__).parents[2] / "docs"


def blocks(page: str, language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", (DOCS / page).read_text(), re.S | re.M)


def files(page: str) -> dict[str, str]:
    """The blocks that have a file's name as their title."""
    text = (DOCS / page).read_text()
    return dict(re.findall(r'^```\w+ title="(.*?)"\n(.*?)^```', text, re.S | re.M))
