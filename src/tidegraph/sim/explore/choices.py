"""Which events may come next in a state."""

from collections.abc import Iterator

from tidegraph.protocol import jobs
from tidegraph.sim.explore import processes
from tidegraph.sim.explore.models import Fault
from tidegraph.sim.explore.state import Host, State, collect
from tidegraph.sim.explore.system import Event, System


def events(system: System, state: State) -> list[Event]:
    """There are none only if the graph has ended, and left nothing behind."""
    if system.model.reduced and (event := _independent_event(state)):
        return [event]
    quiet = state.scheduler.wake_at > state.now and all(map(_is_quiet, state.hosts))
    events = list(_ordinary_events(system, state, quiet))
    if not events:
        if _is_over(state):
            return []
        events.append((System.client_hears if state.client.unread else System.wait,))
    return events + list(_faults(state, quiet)) if state.faults else events


def _ordinary_events(system: System, state: State, quiet: bool) -> Iterator[Event]:
    scheduler, client = state.scheduler, state.client
    if scheduler.wake_at <= state.now:
        yield (System.scheduler_goes_on,)
    if state.stalled:
        yield (System.scheduler_crashes,)
        if Fault.CRASH in state.faults:
            yield (System.scheduler_crashes_and_log_stalls,)
    for n, (worker, linked, away, down, up) in enumerate(state.hosts, 1):
        known = n in scheduler.workers
        if up and linked:
            yield System.scheduler_hears, n
        if worker is None:
            if known:
                yield System.death_is_noticed, n
            continue
        if not known and state.now >= worker.lease_until:
            continue  # it still serves values. A write that it has under way is excused
        if not linked:
            yield System.link_returns, n
            if n in scheduler.lapsed or quiet:
                yield System.silence_goes_on, n
        elif away:
            yield System.worker_rejoins, n
        elif down:
            yield System.worker_hears, n
        if worker.batch:
            random = worker.batch[0].task in system.plan.random
            for draw in range(1 + state.history.draws * random):
                yield System.run_finishes, n, draw
        if worker.killed:
            yield System.executor_dies, n
        for fetch in worker.fetches:
            yield System.fetch_ends, n, fetch
    if client.unsent:
        yield (System.scheduler_hears_client,)
    # It could ask in vain for ever while news is on its way. So it hurries only the first time.
    if client.unread and not (client.thwarted and _is_in_vain(state)):
        yield (System.client_hears,)
    if client.answer is not None and not client.closed:
        yield (System.client_closes,)


def _faults(state: State, quiet: bool) -> Iterator[Event]:
    living = [(n, h) for n, h in enumerate(state.hosts, 1) if n in state.scheduler.workers]
    living = [(n, host) for n, host in living if host.worker]
    sound = [n for n, host in living if host.linked]
    for n, host in living:
        if Fault.SEGFAULT in state.faults and host.worker and host.worker.batch:
            yield System.executor_segfaults, n
        if Fault.REFUSAL in state.faults and host.worker and host.worker.fetches:
            yield System.fetch_fails, n
        if sound in ([], [n]):
            continue  # one worker must live
        if Fault.DEATH in state.faults:
            yield System.worker_dies, n
        others = (x for x in state.hosts if x is not host)
        if Fault.SILENCE in state.faults and n in sound and all(map(_is_quiet, others)):
            yield System.worker_falls_silent, n
    if Fault.PAUSE in state.faults and quiet:
        yield (System.seconds_pass,)
    if Fault.JOIN in state.faults:
        yield (System.worker_joins,)
    if Fault.CRASH in state.faults and not state.stalled:
        yield (System.log_stalls,)


def _is_over(state: State) -> bool:
    hosts = [state.hosts[n - 1] for n in state.scheduler.workers]
    busy = any(w.store or w.has_runs for host in hosts if (w := host.worker))
    return state.client.closed and not (busy or state.scheduler.has_graphs)


def _is_in_vain(state: State) -> bool:
    (news,) = state.client.unread[0].items
    return isinstance(news, jobs.Outputs) and collect(news, state.hosts) is None


def _independent_event(state: State) -> Event | None:
    """One that commutes with all that could come before it, so that it may as well come first.

    That is so of an idle worker's next step, if it deletes nothing that a peer might fetch, and
    if no fault or tick can come between.
    """
    if state.faults or state.stalled:
        return None
    if state.client.answer is not None and not state.client.closed:
        return (System.client_closes,)
    known = [(n, state.hosts[n - 1]) for n in state.scheduler.workers]
    for n, (worker, _, away, down, _) in known if all(host.linked for _, host in known) else ():
        if worker and not (worker.batch or worker.fetches or worker.killed):
            if away:
                return System.worker_rejoins, n
            if down and processes.hear(worker, state.now, down[0]).worker.store == worker.store:
                return System.worker_hears, n
    return None


def _is_quiet(host: Host) -> bool:
    """Seconds can pass only once the messages on sound links have arrived."""
    return not (host.linked and (host.away or host.down or host.up))
