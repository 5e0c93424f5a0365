"""Commands are imported only when they are chosen, so nothing else would notice a broken one."""

import click
import pytest

from benchmarks.__main__ import main

CONTEXT = click.Context(main)


@pytest.mark.parametrize("name", main.list_commands(CONTEXT))
def test_each_listed_command_can_be_loaded(name: str) -> None:
    assert main.get_command(CONTEXT, name).name == name
