"""MkDocs hooks that let the pages read well both in the repository and on the site."""

import re
from pathlib import Path

import click

from tidegraph.cli import tidegraph

_DOCS = Path(__file__).resolve().parent
_FIRST = [
    "index",
    "tutorial",
    "nightly",
    "rules",
    "from-dask",
    "your-code",
    "files",
    "guarantees",
    "writers",
    "known-issues",
    "deploying",
    "operating",
]
_LAST = ["glossary", "architecture", "api", "commands", "contributing", "changelog"]
_LINK_OUT = re.compile(r"(?<!!)\[([^\]]+)\]\((\.\./[^)#]*)[^)]*\)")


def on_config(config):
    """List every page, with those that have no set place in the middle."""
    pages = {page.stem for page in _DOCS.glob("*.md")}
    order = [*_FIRST, *sorted(pages - {*_FIRST, *_LAST}), *_LAST]
    config.nav = [f"{name}.md" for name in order if name in pages]


def _helps(command, name="tidegraph", parent=None):
    context = click.Context(command, parent, name, terminal_width=100)
    yield f"## {context.command_path}\n\n```text\n{command.get_help(context)}\n```\n"
    for own_name, own in getattr(command, "commands", {}).items():
        yield from _helps(own, own_name, context)


def on_page_markdown(markdown, **_):
    """Fill in the commands' help, and turn each link into the rest of the repository into a path.

    A link to something that does not exist is left for the build to complain of.
    """

    def as_path(link):
        text, path = link[1], link[2].removeprefix("../")
        if not (_DOCS.parent / path).exists():
            return link[0]
        return f"`{path}`" if text.strip("`/") in path else f"{text} (`{path}`)"

    if "<!-- commands -->" in markdown:
        return markdown.replace("<!-- commands -->", "\n".join(_helps(tidegraph)))
    return _LINK_OUT.sub(as_path, markdown)
