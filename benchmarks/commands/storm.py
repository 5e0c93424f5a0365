"""One worker dies holding every key while all the others are fetching from it.

The workers are real and send their values over sockets. What each did about the death is read
afterwards from its own event log, and when recomputation began from a file that tasks write.

A scheduler would have cores to itself, so the peers run at the lowest priority. Even so a stall
includes any wait for a core; the longest step, replayed afterwards, does not.
"""

import gc
import os
import signal
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import click
import psutil

from benchmarks.support import options
from benchmarks.support.processes import SPAWN, process_tree, signal_tree
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.trials import deadline, require_right, trace_file
from benchmarks.workloads.tasks import DIGEST_SIZE, count_runs, mix, read_trace, sleep_and_mix
from tidegraph import Client, Job, LocalCluster
from tidegraph.eventlog.reader import Log, find_logs
from tidegraph.eventlog.replay import Replay
from tidegraph.protocol.control import Dropped, Retracted, Returned, Unreachable
from tidegraph.protocol.worker_io import Fetch, Keep, Report

FAULTS = {"killed": signal.SIGKILL, "frozen": signal.SIGSTOP}

_HOLDER = 1  # the first to join
READERS_PER_PEER = 2
_SERVED_BEFORE_FAULT = 0.2
_STALL_WINDOW = 11  # seconds that the scheduler's ``recent_stall`` looks back


class Conduct(NamedTuple):
    """What one peer was doing when the holder failed, and what it told the scheduler after."""

    awaited: int  # values in its open fetches from the holder
    reports: Counter[str]
    handed_back: int
    other_relays: int  # from living peers that were slow to answer


def _conduct(fault_at: float, log: Log) -> Conduct:
    fetches: dict[int, int] = {}
    reports: Counter[str] = Counter()
    handed_back = other_relays = 0
    for step, _, instructions in Replay(log):
        for instruction in instructions:
            match instruction:
                case Fetch() if instruction.peer.worker == _HOLDER:
                    if instruction.relay:
                        reports["relay"] += 1
                    elif step.now < fault_at:
                        fetches[instruction.fetch] = len(instruction.values)
                case Fetch(relay=True):
                    other_relays += 1
                case Keep() if step.now < fault_at:
                    fetches.pop(instruction.fetch, None)
                case Report(messages) if step.now >= fault_at:
                    # What an idle worker's retraction gets back has nothing to do with the death.
                    stolen = any(isinstance(message, Retracted) for message in messages)
                    for message in messages:
                        if isinstance(message, Unreachable):
                            handed_back += sum(len(part.tasks) for part in message.returned)
                        elif not isinstance(message, Dropped | Returned):
                            continue
                        if not (stolen and isinstance(message, Returned)):
                            reports[type(message).__name__] += 1
    return Conduct(sum(fetches.values()), reports, handed_back, other_relays)


def _longest_step(fault_at: float, log: Log) -> float:
    longest, last = 0.0, time.thread_time()
    for step, _, _ in Replay(log):
        now = time.thread_time()
        if step.now >= fault_at:
            longest = max(longest, now - last)
        last = now
    return longest


def _wait_at(gate: Path, *_: object) -> None:
    """The file is on the holder's machine only, so a rerun anywhere else does not wait."""
    while gate.exists():
        time.sleep(0.005)


def _bytes_written(pid: int) -> int:
    return psutil.Process(pid).io_counters().write_chars


def await_serving(holder: int, held: int, gate: Path, job: Job) -> None:
    """Let the readers start, and return once the holder has sent them a part of what it has."""
    before = _bytes_written(holder)
    gate.unlink()
    while (sent := _bytes_written(holder) - before) < _SERVED_BEFORE_FAULT * held:
        if job.done():
            job.wait()  # raises its error, if it failed
            raise click.ClickException(
                f"there was no storm: the graph ended with {sent / held:.0%} of the values sent, "
                "since running the readers on the holder was cheaper. Give it more --keys."
            )
        time.sleep(0.002)


def storm_graph(
    keys: int, size: int, readers: int, trace: Path, gate: Path
) -> tuple[dict, list[bytes]]:
    """Each reader takes its own share of the keys, once the file ``gate``, made here, is gone."""
    gate.touch()
    names = [("x", i) for i in range(keys)]
    graph: dict = {name: (sleep_and_mix, name[1], size, 0, str(trace)) for name in names}
    graph["go"] = (_wait_at, gate, names)
    expected = []
    for r in range(readers):
        share = names[r::readers]
        graph["reader", r] = (_read, r, "go", *share)
        expected.append(_read(r, None, *(mix(i, size) for _, i in share)))
    return graph, expected


def _read(label: int, _: None, *inputs: object) -> bytes:
    return mix(label, DIGEST_SIZE, *inputs)


def _storm(peers: int, keys: int, held: int, fault: str, timeout: float) -> Iterator[Row]:
    size, readers = held // keys // DIGEST_SIZE * DIGEST_SIZE, READERS_PER_PEER * peers
    with (
        trace_file() as trace,
        LocalCluster(1, memory_limit=max(4 * held, 1 << 30), share_memory=False) as cluster,
        Client(cluster, progress=False) as client,
    ):
        gate, (holder,) = trace.with_name("gate"), cluster.worker_pids
        graph, expected = storm_graph(keys, size, readers, trace, gate)
        with deadline(timeout):
            job = client.submit(graph, [("reader", r) for r in range(readers)])
            while job.progress().done < keys:
                time.sleep(0.1)
            for peer in cluster.add_workers(peers):
                for process in process_tree(peer):
                    process.nice(19)
            warm = {("warm", i): (sleep_and_mix, i, size, 1, None) for i in range(peers)}
            client.get(warm | {"all": (len, list(warm))}, "all")
            time.sleep(_STALL_WINDOW)
            assert count_runs(trace) == keys

            await_serving(holder, held, gate, job)
            fault_at, wall_offset = time.monotonic(), time.time() - time.monotonic()
            os.kill(holder, FAULTS[fault])
            signal_tree(holder, FAULTS[fault])

            stall = 0.0
            while True:
                over, status = job.done(), client.status()
                stall = max(stall, status.driver.recent_stall)
                if over:
                    break
                time.sleep(0.25)
            seconds = time.monotonic() - fault_at
            require_right(list(job.result()) == expected)
            while not status.cluster.deaths:  # the answer need not wait for a frozen holder's lease
                time.sleep(0.25)
                status = client.status()

        (death,) = status.cluster.deaths
        again = read_trace(trace)[keys:]
        scheduler, _, *logs = find_logs(cluster.log_dir)
        with ProcessPoolExecutor(8, SPAWN, gc.disable) as pool:
            conduct = list(pool.map(partial(_conduct, fault_at), logs))
            step = pool.submit(_longest_step, fault_at, scheduler).result()

    assert len(conduct) == peers
    reports = sum((peer.reports for peer in conduct), Counter[str]())
    pulls = status.driver.received.get("RelayPull", 0)
    first_rerun = min(run.start for run in again) - wall_offset
    case = {"fault": fault, "keys": keys}
    for row in (
        figure("peers with a fetch in flight", sum(p.awaited > 0 for p in conduct), ">=", peers),
        figure("values in those fetches", sum(peer.awaited for peer in conduct)),
        figure("values the scheduler counted lost", death.lost_values),
        figure("reports from one peer, most", max(p.reports.total() for p in conduct), "<=", 3),
        figure("... on average", reports.total() / peers),
        *(figure(f"... {kind}, in all", count) for kind, count in sorted(reports.items())),
        figure("relay requests that the scheduler saw", pulls),
        figure("relays from living peers", sum(peer.other_relays for peer in conduct)),
        figure("tasks handed back", sum(peer.handed_back for peer in conduct)),
        figure("longest stall, ms", 1e3 * stall, "<=", 100),
        figure("longest step replayed, ms", 1e3 * step),
        figure("fault to detection, s", death.time - fault_at),
        figure("detection to first recomputation, s", first_rerun - death.time, "<=", 1),
        figure("keys recomputed", len(again)),
        figure("fault to the right answer, s", seconds),
    ):
        yield case | row


@benchmark
@options.one("--peers", int, "300", "Workers besides the holder.")
@options.many("--keys", options.count, "4k,40k", "How many values the holder has.")
@options.one("--held", options.size, "4GB", "Their size together: enough to take a while to send.")
@options.many("--faults", str, ",".join(FAULTS), "What happens to the holder.")
@options.timeout(300)
def storm(peers: int, keys: list[int], held: int, faults: list[str], timeout: float):
    """Reports, stalls and recovery when a holder that everyone is fetching from is lost."""
    for fault in faults:
        for count in keys:
            yield from _storm(peers, count, held, fault, timeout)
