"""Scenario files: one race each, played against the production cores, as a readable script.

A file is a series of blocks, with comments between them. A block is some commands, a line of four
dashes, and the transcript of what followed, up to the next blank line::

    finish x
    ----
    w1 -> scheduler: Finished x#1

The commands are the methods of ``stage.Stage``. Transcripts are written by ``--rewrite``
and reviewed as diffs. That cannot bless a wrong outcome, because ``expect`` and ``settle`` raise.
"""

import argparse
import difflib
import sys
from itertools import groupby, takewhile
from pathlib import Path
from typing import Final

from tidegraph.sim.scenario.stage import Stage

_RULE: Final = "----"


def play(text: str) -> str:
    """The same scenario, with the transcripts that it gives now."""
    stage = Stage()
    paragraphs = [list(lines) for filled, lines in groupby(text.splitlines(), bool) if filled]
    played: list[str] = []
    for lines in paragraphs:
        script = list(takewhile(_RULE.__ne__, lines))
        commands = _commands(script)
        for command, *body in commands:
            try:
                stage.perform(command, body)
            except Exception as error:
                so_far = "\n\n".join([*played, "\n".join([*script, _RULE, *stage.transcript()])])
                error.add_note(f"in `{command}`, after:\n\n{so_far}")
                raise
        if commands:
            script += [_RULE, *(stage.transcript() or ["ok"])]
        played.append("\n".join(script))
    if not stage.settled:
        raise ValueError("a scenario must settle, so that its answers and leftovers are checked")
    return "\n\n".join(played) + "\n"


def _commands(script: list[str]) -> list[list[str]]:
    """Each command, followed by the indented lines that belong to it."""
    commands: list[list[str]] = []
    for line in script:
        if line.startswith(" "):
            commands[-1].append(line.strip())
        elif not line.startswith("#"):
            commands.append([line])
    return commands


def difference(path: Path) -> str:
    """Play a file. Returns how the transcripts differ from those in it, as a diff."""
    old = path.read_text()
    lines = old.splitlines(keepends=True), play(old).splitlines(keepends=True)
    return "".join(difflib.unified_diff(*lines, str(path), "as played"))


def main() -> int:
    parser = argparse.ArgumentParser(description="Play scenario files.")
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--rewrite", action="store_true", help="replace their transcripts")
    arguments = parser.parse_args()
    differ = False
    for path in arguments.files:
        if arguments.rewrite:
            path.write_text(play(path.read_text()))
        elif diff := difference(path):
            differ = True
            print(diff)
    return int(differ)


if __name__ == "__main__":
    sys.exit(main())
