"""Tests that run on an event loop."""

import asyncio
import functools
from collections.abc import Callable

import uvloop

PATIENCE = 30.0


def on_loop(test):
    """Run an async test, and fail it if any callback raised meanwhile."""

    @functools.wraps(test)
    def run(*args, **kwargs):
        escaped = []

        async def main():
            asyncio.get_running_loop().set_exception_handler(lambda _, info: escaped.append(info))
            await test(*args, **kwargs)

        uvloop.run(main())
        assert not escaped

    return run


async def until(condition: Callable[[], object]):
    async with asyncio.timeout(PATIENCE):
        while not (outcome := condition()):
            await asyncio.sleep(0.002)
    return outcome
