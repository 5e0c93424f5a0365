"""The architecture page sends its reader only to files that exist, and its map leaves none out."""

import re

from tests.docs.pages import DOCS

_ROOTS = [DOCS.parent, DOCS.parent / "src" / "tidegraph"]


def test_every_path_exists():
    missing = []
    for line in (DOCS / "architecture.md").read_text().splitlines():
        # A row that begins with a package names files relative to it.
        roots = _ROOTS + [_ROOTS[1] / name for name in re.findall(r"^\| `([\w/]+/)` \|", line)]
        paths = re.findall(r"`([\w/]+(?:/|\.py|\.js))`", line)
        missing += [path for path in paths if not any((root / path).exists() for root in roots)]
    assert not missing


def test_the_map_is_complete():
    source = _ROOTS[1]
    page = (DOCS / "architecture.md").read_text()
    named = set()
    for package, rest in re.findall(r"^\| `([\w/]+/)` \|(.*)", page, re.M):
        named.add(source / package)
        named.update(source / package / name for name in re.findall(r"`([\w/.]+)`", rest))
    mapped_by_package = {"graph", "values", "sim"}
    wanted = set()
    for module in source.glob("*/**/*.py"):
        wanted.add(module.parent)
        if module.relative_to(source).parts[0] not in mapped_by_package:
            wanted.add(module.parent if module.stem.startswith("__") else module)
    missing = sorted(str(path.relative_to(source)) for path in wanted - named)
    assert not missing, "add these to the map in docs/architecture.md"
