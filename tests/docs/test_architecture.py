"""The architecture page names only files that exist, and its map has every package."""

import ast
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
    wanted = {module.parent for module in source.glob("*/**/*.py")}
    missing = sorted(str(path.relative_to(source)) for path in wanted - named)
    assert not missing, "add these to the map in docs/architecture.md"


def test_every_module_says_what_it_is_for():
    modules = _ROOTS[1].glob("**/*.py")
    assert not [x for x in modules if not ast.get_docstring(ast.parse(x.read_text()))]
