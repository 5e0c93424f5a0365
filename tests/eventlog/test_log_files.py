"""The log's files, written and read around a real worker core in this process."""

import contextlib
import logging
import os
import pickle
import resource
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from xxhash import xxh3_64

from tidegraph.core.worker import WorkerCore, running
from tidegraph.eventlog import LoggedCore, LogSettings, huge_pages
from tidegraph.eventlog.frames import FrameReader, LogError
from tidegraph.eventlog.keys import KeyNames, saved_names
from tidegraph.eventlog.reader import Log, find_logs
from tidegraph.eventlog.replay import Diverged, Replay, check
from tidegraph.eventlog.retention import size_of, sweep
from tidegraph.graph.recipes.blobs import NAMES_PER_BLOCK, encode_names, names_blob_id
from tidegraph.protocol.control import Assign, Peer, Peers, PeersGone, Ping, Release
from tidegraph.protocol.worker_io import Executed, FromScheduler, WorkerSettings

GRAPH = 7
SMALL_LIMIT = 160_000


class Busy:
    """Keeps a logged worker core at work. It always holds a value, so its state matters."""

    def __init__(self, settings: LogSettings, worker: int = 1) -> None:
        self.weight = 0
        core_settings = WorkerSettings(worker, 1, 1 << 30)
        self.logged = LoggedCore(WorkerCore, core_settings, 1, settings, lambda: self.weight)
        self.path = self.logged.path
        self.now = 100.0
        self.instructions = []
        self._run = 0

    def step(self, *stimuli) -> None:
        self.instructions.append(self.logged.step(self.now, list(stimuli)))

    def assign(self, tasks: int = 1) -> list[int]:
        runs = list(range(self._run + 1, self._run + 1 + tasks))
        assign = Assign(GRAPH, runs[0], runs, [0] * tasks, [0] * tasks, [], [], [])
        self.step(FromScheduler([Ping(self.now, self.now), assign]))
        self._run += tasks
        return runs

    def work(self, tasks: int) -> None:
        for _ in range(tasks):
            self.now += 0.001
            [run] = self.assign()
            done = Executed(0, 0, [run], [10], [run], [5], [])
            self.step(done, FromScheduler([Release(GRAPH, [run - 1])]))

    def work_until(self, done: Callable[[], object], seconds_a_round: float = 0.0) -> None:
        """Slowly enough for the log's threads to keep up, even on a crowded machine."""
        deadline = time.monotonic() + 60
        while not done():
            assert time.monotonic() < deadline
            self.now += seconds_a_round
            self.work(10)
            self.rest()

    def rest(self) -> None:
        chore = self.logged._log._chore
        if chore is not None:
            chore.join()

    def reach_segment(self, number: int) -> None:
        self.work_until((self.path / f"{number:06d}.events").exists)


def only_log(folder: Path) -> Log:
    [log] = find_logs(folder)
    return log


def assert_replays(log: Log, busy: Busy, **options) -> Replay:
    replay = Replay(log, **options)
    replayed = {step.number: instructions for step, _, instructions in replay}
    assert max(replayed) == len(busy.instructions) - 1
    assert all(busy.instructions[number] == replayed[number] for number in replayed)
    return replay


@pytest.fixture
def short_log(tmp_path: Path) -> Path:
    busy = Busy(LogSettings(tmp_path))
    busy.work(3)
    busy.logged.close()
    return busy.path / "000000.events"


@contextlib.contextmanager
def files_limited_to(size: int) -> Iterator[None]:
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, before[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)


def test_a_step_is_on_disk_by_the_time_its_instructions_are_returned(tmp_path):
    busy = Busy(LogSettings(tmp_path))
    for _ in range(3):
        busy.work(1)
        assert not assert_replays(only_log(tmp_path), busy).notes
    busy.logged.close()


def test_a_log_cut_at_any_byte_gives_the_steps_before_the_cut(short_log):
    whole = short_log.read_bytes()
    counts = []
    for length in range(len(whole) + 1):
        short_log.write_bytes(whole[:length])
        verdict = check(only_log(short_log.parent))
        assert not verdict.error
        counts.append(verdict.steps)
    assert counts == sorted(counts)
    assert set(counts) == set(range(7))


def test_a_tail_of_zeros_from_a_power_cut_is_torn_and_not_corrupt(short_log):
    short_log.write_bytes(short_log.read_bytes()[:-20] + bytes(4096))
    verdict = check(only_log(short_log.parent))
    assert (verdict.steps, verdict.error) == (5, "")
    assert "torn tail" in verdict.notes[0]


def test_damage_to_any_byte_is_found(short_log):
    whole = short_log.read_bytes()
    for index in range(len(whole)):
        short_log.write_bytes(whole[:index] + bytes([whole[index] ^ 0x40]) + whole[index + 1 :])
        with pytest.raises(LogError, match="corrupt"):
            list(FrameReader(short_log))


def test_a_changed_decision_is_found_at_its_step(tmp_path, monkeypatch):
    busy = Busy(LogSettings(tmp_path))
    busy.work(5)
    busy.assign(tasks=4)  # the first step in which the size of a batch matters
    busy.logged.close()
    monkeypatch.setattr(running, "BATCH_RUNS", 2)
    with pytest.raises(Diverged, match=r"000000.events: step 10, .* decides differently"):
        list(Replay(only_log(tmp_path)))


def test_the_stimuli_that_make_a_core_raise_are_logged(tmp_path):
    busy = Busy(LogSettings(tmp_path))
    busy.work(2)
    nonsense = Executed(99, 0, [], [], [], [], [])
    with pytest.raises(IndexError):
        busy.step(nonsense)
    replay = Replay(only_log(tmp_path))
    assert list(replay)[-1].step.stimuli == [nonsense]
    assert "step 4 raises, as it did when logged: IndexError" in replay.notes[0]
    busy.logged.close()


def test_a_log_stays_within_its_limit_and_replays_from_any_snapshot(tmp_path):
    busy = Busy(LogSettings(tmp_path, SMALL_LIMIT))
    for number in range(15):
        busy.reach_segment(number)
        assert size_of(busy.path) <= SMALL_LIMIT
    busy.logged.close()
    log = only_log(tmp_path)
    assert len(log.segments()) > 2
    for from_snapshots in (False, True):
        [note] = assert_replays(log, busy, from_snapshots=from_snapshots).notes
        assert note.endswith("are no longer kept")


def test_a_heavy_core_has_a_snapshot_only_once_its_steps_outweigh_it(tmp_path, monkeypatch):
    monkeypatch.setattr(huge_pages, "HEAVY_BYTES", SMALL_LIMIT)
    busy = Busy(LogSettings(tmp_path, SMALL_LIMIT))
    busy.weight = SMALL_LIMIT
    busy.reach_segment(1)
    assert only_log(tmp_path).segments()[-1].header.first_step * 200 > SMALL_LIMIT
    busy.logged.close()
    assert_replays(only_log(tmp_path), busy, from_snapshots=True)


def test_a_core_whose_objects_form_a_long_chain_has_snapshots_too(tmp_path):
    busy = Busy(LogSettings(tmp_path, SMALL_LIMIT))
    busy.step(FromScheduler([Peers([Peer(2, "elsewhere:1", "elsewhere")])]))
    busy.rest()
    count = 20_000  # each run shares an input with the next, as in a stencil
    inputs = [value + side for value in range(1, count + 1) for side in (0, 1)]
    tasks, twos = list(range(count)), [2] * len(inputs)
    row = Assign(GRAPH, 2 * count, tasks, [0] * count, [2] * count, inputs, twos, twos)
    busy.step(FromScheduler([row]))
    busy.step(FromScheduler([PeersGone([2])]))
    busy.rest()
    busy.logged.close()
    log = only_log(tmp_path)
    assert log.segments()[-1].stands_alone
    assert_replays(log, busy, from_snapshots=True)


@pytest.fixture
def three_segments(tmp_path: Path) -> Busy:
    busy = Busy(LogSettings(tmp_path, SMALL_LIMIT))
    busy.reach_segment(2)
    busy.logged.close()
    return busy


def test_a_shortened_segment_is_not_taken_for_a_torn_tail(three_segments):
    os.truncate(three_segments.path / "000001.events", 5000)
    assert "but was written up to" in check(only_log(three_segments.path)).error


def test_a_damaged_snapshot_is_found(three_segments):
    with (three_segments.path / "000001.snapshot").open("r+b") as file:
        file.seek(100)
        file.write(b"damage")
    assert "corrupt" in check(only_log(three_segments.path), from_snapshots=True).error


def test_an_unfinished_snapshot_is_done_without(three_segments):
    os.truncate(three_segments.path / "000002.snapshot", 100)
    assert_replays(only_log(three_segments.path), three_segments, from_snapshots=True)


def test_steps_and_names_wait_in_memory_until_a_full_disk_has_room(tmp_path, caplog):
    busy = Busy(LogSettings(tmp_path))
    busy.work(10)
    with caplog.at_level(logging.INFO):
        with files_limited_to(3001):
            busy.logged.save_names(1, names_blob_id(0), encode_names(["long" * 1000]))
            busy.work(100)
            assert "wait in memory" in busy.logged.problem
            assert not check(only_log(tmp_path)).error
        busy.work_until(lambda: busy.logged.problem is None)
    assert [record.levelname for record in caplog.records] == ["WARNING", "INFO"]
    assert not assert_replays(only_log(tmp_path), busy).notes
    assert saved_names(only_log(tmp_path))[1].key(0) == "long" * 1000
    busy.logged.close()


def test_a_snapshot_that_finds_no_room_leaves_no_gap(tmp_path):
    busy = Busy(LogSettings(tmp_path, SMALL_LIMIT))
    with files_limited_to(30_000):
        busy.step(FromScheduler([Peers([Peer(n, f"h{n}:1", f"h{n}") for n in range(2, 1200)])]))
        busy.reach_segment(1)
        busy.work(10)
    assert not only_log(tmp_path).segments()[1].stands_alone
    busy.now += 2
    busy.reach_segment(2)
    busy.logged.close()
    assert not assert_replays(only_log(tmp_path), busy, from_snapshots=True).notes


def test_a_segment_that_finds_no_room_is_reported_at_the_first_attempt(tmp_path):
    busy = Busy(LogSettings(tmp_path, SMALL_LIMIT))
    full = busy.path / "000001.events"
    full.symlink_to("/dev/full")
    busy.work_until(lambda: not full.is_symlink())  # the attempt removes it
    assert "No space left on device" in busy.logged.problem
    busy.work_until(lambda: busy.logged.problem is None, seconds_a_round=1.0)
    busy.logged.close()
    assert not assert_replays(only_log(tmp_path), busy).notes


def test_past_its_buffer_a_failing_disk_is_reported_once_and_logging_resumes(tmp_path, caplog):
    busy = Busy(LogSettings(tmp_path, buffer=5000))
    busy.work(10)
    with caplog.at_level(logging.INFO):
        # A header fits under this limit and a snapshot does not, so retries fail late.
        with files_limited_to(300):
            started = busy.now
            busy.work_until(lambda: busy.now > started + 20, seconds_a_round=1.0)
            assert "File too large" in busy.logged.problem
        busy.work_until(lambda: busy.logged.problem is None, seconds_a_round=5.0)
        busy.work(10)
    busy.logged.close()
    assert [record.levelname for record in caplog.records] == ["WARNING", "ERROR", "INFO"]
    [note] = assert_replays(only_log(tmp_path), busy).notes
    assert note.startswith("steps 20 to ")


def test_a_log_folder_that_cannot_be_made_yet_stops_nothing(tmp_path):
    (tmp_path / "logs").touch()
    busy = Busy(LogSettings(tmp_path / "logs"))
    busy.work(10)
    assert busy.logged.problem
    (tmp_path / "logs").unlink()
    busy.work_until(lambda: busy.logged.problem is None, seconds_a_round=1.0)
    busy.logged.close()
    assert not assert_replays(only_log(tmp_path), busy).notes


def test_logs_of_ended_workers_go_oldest_first_and_those_of_living_ones_stay(tmp_path):
    living = Busy(LogSettings(tmp_path, SMALL_LIMIT), worker=1)
    living.work(50)
    for worker in range(2, 30):
        busy = Busy(LogSettings(tmp_path, SMALL_LIMIT), worker)
        busy.work(70)
        busy.logged.close()
    first, *ended, _last = find_logs(tmp_path)
    assert first.worker == 1
    assert 2 < ended[0].worker < 28
    assert [log.worker for log in ended] == list(range(ended[0].worker, 29))
    assert sum(size_of(log.path) for log in ended) <= SMALL_LIMIT
    living.logged.close()


def test_names_last_for_as_long_as_their_graph_has_steps_in_the_log(tmp_path):
    busy = Busy(LogSettings(tmp_path, SMALL_LIMIT))
    busy.logged.save_names(1, names_blob_id(0), encode_names(["lasting"]))
    busy.reach_segment(1)
    busy.logged.save_names(2, names_blob_id(0), encode_names(["brief"]))
    busy.logged.release_names(2)
    busy.reach_segment(14)
    busy.logged.close()
    names = saved_names(only_log(tmp_path))
    assert list(names) == [1]
    assert names[1].key(0) == "lasting"


@pytest.mark.parametrize("share", [0.9, 0.6, 0.3, 0.0])
def test_an_ended_log_that_is_cut_down_by_a_sweep_still_explains_its_steps(tmp_path, share):
    """Its writer knew which names were still needed. Whoever sweeps it later does not."""
    busy = Busy(LogSettings(tmp_path, SMALL_LIMIT))
    for graph in range(1, 6):
        busy.logged.save_names(graph, names_blob_id(0), encode_names([f"key of {graph}"]))
        busy.reach_segment(graph)
    busy.logged.close()
    size = size_of(busy.path)
    sweep(tmp_path, "worker", int(share * size))
    assert size_of(busy.path) < size
    assert_replays(only_log(tmp_path), busy)
    keys = {graph: names.key(0) for graph, names in saved_names(only_log(tmp_path)).items()}
    assert keys == {graph: f"key of {graph}" for graph in range(1, 6)}


def test_keys_are_found_as_python_writes_them():
    names = KeyNames()
    blob = encode_names(["plain", ("chunk", 0, 1), "(not a tuple", 5])
    for piece in (blob[:9], blob[9:]):
        names.add(names_blob_id(NAMES_PER_BLOCK), piece)
    texts = ["plain", "'plain'", "('chunk',0,1)", "(not a tuple", "5"]
    assert [names.find(text) - NAMES_PER_BLOCK for text in texts] == [0, 0, 1, 2, 3]
    assert names.find("chunk") is None
    assert names.find(names.key(3)) == 3  # unnamed, so it goes by number


def test_the_shipped_copy_follows_the_growing_segment_and_the_size_limit(tmp_path):
    local, shipped = tmp_path / "local", tmp_path / "shipped"
    busy = Busy(LogSettings(local, SMALL_LIMIT, shipped, ship_seconds=0.01))
    busy.reach_segment(14)
    busy.work(3)
    busy.rest()

    def sizes(folder: Path) -> dict[str, int]:
        with contextlib.suppress(FileNotFoundError):
            return {path.name: path.stat().st_size for path in folder.glob("*/*")}
        return {}

    deadline = time.monotonic() + 60
    while sizes(shipped) != sizes(local):
        assert time.monotonic() < deadline
        time.sleep(0.01)
    assert_replays(only_log(shipped), busy)
    busy.logged.close()


def test_shipping_recovers_when_its_folder_is_lost(tmp_path):
    shipped = tmp_path / "shipped"
    busy = Busy(LogSettings(tmp_path / "local", ship_to=shipped, ship_seconds=0.01))
    busy.work_until(lambda: list(shipped.glob("*/*.events")))
    shutil.move(shipped, tmp_path / "unmounted")
    shipped.touch()
    busy.work_until(lambda: busy.logged.problem)
    shipped.unlink()
    busy.work_until(lambda: not busy.logged.problem)
    busy.logged.close()
    assert_replays(only_log(shipped), busy)


class Call:
    def __init__(self, function, *arguments) -> None:
        self.__reduce__ = lambda: (function, arguments)

    def __reduce_ex__(self, protocol):
        return self.__reduce__()


def by_name(module: str, name: str, argument: str) -> bytes:
    """A pickle that calls whatever is found under this name."""
    return b"\x80\x04" + f"c{module}\n{name}\n(V{argument}\ntR.".encode()


@pytest.mark.parametrize(
    "forge",
    [
        lambda mark: pickle.dumps(Call(os.mkdir, mark)),
        lambda mark: pickle.dumps(Call(exec, f"open({mark!r}, 'w')")),
        lambda mark: by_name("tidegraph.eventlog.snapshots", "os.mkdir", mark),
        lambda mark: by_name(
            "tidegraph.core.scheduler.policy.copies.cuts", "np.ctypeslib.os.mkdir", mark
        ),
        lambda mark: by_name("tidegraph.core.worker.state", "Lane.__init__.__globals__.get", mark),
        lambda mark: by_name("io", "FileIO", mark),
    ],
)
def test_a_forged_snapshot_runs_nothing(three_segments, tmp_path, forge):
    forged = forge(str(tmp_path / "mark")) + pickle.dumps([])
    for path in three_segments.path.glob("*.snapshot"):
        path.write_bytes(forged + b"snapshot" + xxh3_64(forged).digest())
    error = check(only_log(three_segments.path), from_snapshots=True).error
    assert not (tmp_path / "mark").exists()
    assert "no part of a core" in error


@pytest.mark.parametrize("block", [b"\x91" * 100_000, pickle.dumps([1])])
def test_forged_names_are_shown_as_numbers(block):
    names = KeyNames()
    names.add(names_blob_id(0), block)
    assert names.key(0) == "#0"
