"""Tests that run on an event loop."""

import asyncio
import functools
from collections.abc import Callable

import pytest
import uvloop

PATIENCE = 30.0


def on_loop(test):
    """Run an async test, and fail it if any callback raised meanwhile."""

    @functools.wraps(test)
    def run(*args, **kwargs):
        escaped = []

        async def main():
            task = asyncio.current_task()

            def note(_, info):
                escaped.append(info)
                # A timeout is raised by a signal's handler, so it ends up here too.
                if isinstance(info.get("exception"), pytest.fail.Exception):
                    task.cancel()

            asyncio.get_running_loop().set_exception_handler(note)
            await test(*args, **kwargs)

        uvloop.run(main())
        assert not escaped

    return run


async def until(condition: Callable[[], object]):
    async with asyncio.timeout(PATIENCE):
        while not (outcome := condition()):
            await asyncio.sleep(0.002)
    return outcome
