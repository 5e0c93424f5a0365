"""The architecture page names only files that exist, and its layers have every package."""

import ast
import re

from tests.docs.pages import DOCS

_SOURCE = DOCS.parent / "src" / "tidegraph"
_PATHS = re.findall(r"`([\w/]+(?:/|\.py|\.js))`", (DOCS / "architecture.md").read_text())


def test_every_path_exists():
    assert not [x for x in _PATHS if not (_SOURCE / x).exists() and not (DOCS.parent / x).exists()]


def test_the_layers_are_complete():
    packages = {f"{module.parent.name}/" for module in _SOURCE.glob("*/*.py")}
    assert packages <= set(_PATHS), "add these to the layers in docs/architecture.md"


def test_every_package_and_module_says_what_it_is_for():
    modules = set(_SOURCE.glob("**/*.py"))
    modules |= {module.with_name("__init__.py") for module in modules}
    assert not [x for x in modules if not ast.get_docstring(ast.parse(x.read_text()))]
