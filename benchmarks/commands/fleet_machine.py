"""What runs on each of many machines: it keeps a worker there, preempts it, and takes notes."""

import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import click
import psutil

from benchmarks.support import options
from benchmarks.support.census import PERIOD
from benchmarks.support.processes import process_tree, signal_tree
from benchmarks.support.saboteur import NOTICE_SECONDS
from benchmarks.workloads.tasks import count_runs

_TICK = 0.05
_LONGEST_NIGHT = 3600
_WAVE_SHARE = 0.2


def timetable(
    machine: int, machines: int, gap: float, wave_at: float, seed: int
) -> list[tuple[float, signal.Signals]]:
    """One machine's part in a night's preemptions. Every machine draws the same night.

    One is preempted every ``gap`` seconds, with and without notice in turn.
    """
    draw = random.Random(seed)
    faults = []
    if machine in draw.sample(range(machines), round(_WAVE_SHARE * machines)):
        faults.append((wave_at, signal.SIGKILL))
    for turn in range(1, int(_LONGEST_NIGHT / gap)):
        if draw.randrange(machines) == machine:
            faults.append((turn * gap, signal.SIGKILL if turn % 2 else signal.SIGTERM))
    return sorted(faults)


def kills_and_freezes(
    machine: int, machines: int, gap: float, frozen: float, seed: int
) -> list[tuple[float, signal.Signals]]:
    """Likewise, for a night in which one is killed or frozen every ``gap`` seconds, in turn."""
    draw, faults = random.Random(seed), []
    for turn in range(int(_LONGEST_NIGHT / gap)):
        if draw.randrange(machines) == machine:
            at = (turn + 0.5) * gap
            freeze = [(at, signal.SIGSTOP), (at + frozen, signal.SIGCONT)]
            faults += freeze if turn % 2 else [(at, signal.SIGKILL)]
    return sorted(faults)


class _Keeper:
    def __init__(self, command: tuple[str, ...], replace_after: float) -> None:
        self._command, self._replace_after = command, replace_after
        self._start()

    def _start(self) -> None:
        self._process = subprocess.Popen(self._command)
        self._died: float | None = None
        self._notice_ends = float("inf")

    @property
    def live(self) -> bool:
        return self._process.poll() is None

    def processor_seconds(self) -> list[float]:
        """The last columns of a ``Sample``. A dead worker's seconds move to ``elsewhere``."""
        used = []
        for process in process_tree(self._process.pid):
            with suppress(psutil.NoSuchProcess):
                user, system, *of_children = process.cpu_times()[:4]
                used += [user + system, sum(of_children)]
        machine = psutil.cpu_times()
        busy = machine.user + machine.nice + machine.system + machine.irq + machine.softirq
        uses = sum(used[:1]), sum(used[1:]), busy - sum(used), machine.steal
        return [round(seconds, 2) for seconds in (*uses, machine.idle + machine.iowait)]

    def strike(self, number: signal.Signals) -> None:
        if self.live and number == signal.SIGTERM:
            self._process.terminate()
            self._notice_ends = min(self._notice_ends, time.time() + NOTICE_SECONDS)
        elif self.live:
            signal_tree(self._process.pid, number)

    def tend(self, now: float) -> None:
        if now > self._notice_ends:
            self.strike(signal.SIGKILL)
        if not self.live:
            self._died = self._died or now
            if now - self._died >= self._replace_after:
                self._start()


def _usage() -> tuple[int, int]:
    """Bytes that the machine has sent, and bytes of memory in use."""
    memory, links = psutil.virtual_memory(), psutil.net_io_counters(pernic=True)
    # A tunnel's bytes are counted again by the link that carries it.
    sent = max((link.bytes_sent for name, link in links.items() if name != "lo"), default=0)
    return sent, memory.total - memory.available


@click.command("fleet-machine", context_settings={"show_default": True})
@click.option("--samples", type=Path, help="A file to append the traffic and memory to.")
@click.option("--census", metavar="HOST:PORT", help="Where to report them, with the tasks' runs.")
@click.option("--trace", type=Path, help="The file in which tasks note their runs.")
@options.one("--replace-after", float, "1", "Seconds until a dead worker is started again.")
@click.option("--preempt-from", type=float, help="The Unix time at which a night begins.")
@click.option("--place", type=(int, int), default=(0, 1), help="Its number, of how many.")
@options.one("--gap", float, "2", "Seconds between the night's preemptions, of any machine.")
@options.one("--wave-at", float, "30", "When in the night a fifth go at once.")
@click.option("--freeze-for", type=float, help="Kill, and freeze for so long, in turn. No wave.")
@options.seed
@click.argument("worker", nargs=-1, required=True)
def fleet_machine(
    samples: Path | None,
    census: str | None,
    trace: Path | None,
    replace_after: float,
    preempt_from: float | None,
    place: tuple[int, int],
    gap: float,
    wave_at: float,
    freeze_for: float | None,
    seed: int,
    worker: tuple[str, ...],
) -> None:
    """Keep WORKER, a command, running, and note what the machine sends and holds.

    SIGUSR1 kills the worker and its children, as a preemption would.
    """
    keeper = _Keeper(worker, replace_after)
    signal.signal(signal.SIGUSR1, lambda *_: keeper.strike(signal.SIGKILL))
    faults = []
    if preempt_from is not None:
        if freeze_for is None:
            night = timetable(*place, gap, wave_at, seed)
        else:
            night = kills_and_freezes(*place, gap, freeze_for, seed)
        faults = [(preempt_from + when, number) for when, number in night]
    outlet, sampled = socket.socket(type=socket.SOCK_DGRAM), 0.0
    while True:
        time.sleep(_TICK)
        now = time.time()
        if faults and faults[0][0] <= now:
            keeper.strike(faults.pop(0)[1])
        keeper.tend(now)
        if now - sampled < PERIOD:
            continue
        sampled, (sent, memory) = now, _usage()
        if samples:
            with samples.open("a") as lines:
                lines.write(f"{now:.2f} {sent} {memory}\n")
        if census:
            host, _, port = census.rpartition(":")
            totals = [sent, memory, count_runs(trace) if trace else 0, int(keeper.live)]
            report = json.dumps([*totals, *keeper.processor_seconds()])
            with suppress(OSError):
                outlet.sendto(report.encode(), (host, int(port)))


@click.command("fleet-dask")
@click.argument("role", type=click.Choice(["scheduler", "worker"]))
@click.argument("address")
@click.option("--tls", metavar="FILE", required=True, help="A self-signed certificate and its key.")
def fleet_dask(role: str, address: str, tls: str) -> None:
    """Become Dask's scheduler at ADDRESS, or its worker, with the real night's settings."""
    from benchmarks.support import dask_cluster

    arguments = [dask_cluster.__name__, address, str(psutil.virtual_memory().total), tls]
    if role == "scheduler":
        files = [f"--tls-{part}={tls}" for part in ("ca-file", "cert", "key")]
        arguments = [
            "distributed.cli.dask_scheduler",
            f"--host={address}",
            "--no-dashboard",
            *files,
        ]
    os.execve(sys.executable, [sys.executable, "-m", *arguments], dask_cluster.environment())
