"""Cancel jobs, and wait for those of their runs that are left to finish."""

import asyncio
import time
from typing import Final

import click

from tidegraph.cli.remote import Conversation
from tidegraph.errors import StillRunning
from tidegraph.protocol.job_ids import format_job_id
from tidegraph.protocol.views import StopView, describe_stops
from tidegraph.protocol.wire import AskCancel, AskKill, AskStopping

_POLL_SECONDS: Final = 0.1
_QUIET_SECONDS: Final = 2.0


async def cancel_jobs(scheduler: Conversation, graphs: list[int], force: bool) -> None:
    for graph in graphs:
        await scheduler.ask(AskCancel, graph)
        click.echo(f"Cancelled job {format_job_id(scheduler.origin, graph)}.")
    stops, speak_at = list[StopView](), time.monotonic() + _QUIET_SECONDS
    while True:
        found = await scheduler.ask(AskStopping, graphs, [stop.worker for stop in stops])
        if unheard := [stop for stop in stops if stop.worker in found.unheard]:
            runs = describe_stops(scheduler.origin, unheard)
            raise StillRunning(f"{runs} may still be writing: its worker cannot be heard")
        if not (stops := found.going_on):
            return
        for graph in {stop.graph for stop in stops} if force else ():
            await scheduler.ask(AskKill, graph)
        if time.monotonic() > speak_at and not force:
            speak_at, runs = float("inf"), describe_stops(scheduler.origin, stops)
            click.echo(f"Waiting for {runs}, which may be writing. --force kills it.", err=True)
        await asyncio.sleep(_POLL_SECONDS)
