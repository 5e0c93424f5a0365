"""Needless waits, needless failures and wrong reports that the documents admit."""

import contextlib
import gc
import json
import os
import subprocess
import sys
import time

import dask
import psutil
import pytest

from tests.bugs.marks import expect, open_bug
from tests.cli.test_cli_confinement import skip_unless_confinable
from tests.faults.rig import AMPLE, PATIENCE
from tests.scheduler.stepping import Stepper
from tests.support.waiting import eventually
from tidegraph import ClusterError, TaskError, at_most_once, wait
from tidegraph.net.sockets import split_address
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io

pytestmark = pytest.mark.slow


def ask(rig, command):
    words = [sys.executable, "-m", "tidegraph", command, "--json"]
    return json.loads(subprocess.check_output([*words, f"--cluster-file={rig.cluster_file}"]))


def test_the_history_shows_that_a_call_raised(rig):
    rig.start(1)
    assert rig.client.submit(lambda: time.sleep(2) or 1 / 0).exception(PATIENCE)
    (job,) = eventually(lambda: [job for job in ask(rig, "jobs") if job["state"] != "running"])
    expect(job["state"] != "done", "it shows as done")


def test_usage_counts_a_detached_job_that_is_done(rig):
    rig.start(1)
    rig.client.submit({"x": (abs, -1)}, "x", detach=True).result(PATIENCE)
    rig.client.get({"x": (abs, -1)}, "x")

    def counted():
        return sum(row["jobs"] for row in ask(rig, "usage"))

    eventually(counted, PATIENCE)  # the later job, so the earlier one has had its time
    expect(counted() == 2, "only the job that was not detached is counted")


def test_ending_a_batch_spares_calls_that_do_not_read_it(rig):
    diary = rig.diary
    rig.start(0)
    rig.add_worker("--slots=2")
    source = rig.client.submit(bytes, 100_000)
    source.result(PATIENCE)
    (ended,) = ask(rig, "jobs")
    _, other = rig.client.map(lambda data: diary.wait("open", len(data)), [source, b"own"])
    eventually(diary.runs)
    rig.command("cancel", ended["job"])
    diary.open("open")
    expect(not other.exception(PATIENCE), "a call that read nothing of the batch failed")


def test_an_unrepeatable_result_goes_with_its_future_and_its_readers(rig):
    def held():
        return sum(user.held_bytes for user in rig.client.status().cluster.users) // 1_000_000

    rig.start(2)
    futures = rig.client.map(at_most_once(lambda n: os.urandom(n)), [1_000_000] * 6)
    reader = rig.client.submit(lambda x: x[:100_000], futures[1])
    wait([*futures, reader])
    del futures[1:]
    gc.collect()
    eventually(lambda: held() == 2)
    del reader
    gc.collect()
    eventually(lambda: held() == 1)
    assert len(futures[0].result(PATIENCE)) == 1_000_000


def test_a_reader_is_told_what_a_dropped_future_raised_when_it_ran_again(rig):
    diary = rig.diary

    def once():
        if diary.runs():
            raise KeyError("only once")
        return diary.note(bytes(100_000))

    rig.start(1, AMPLE, "--checkpoint-seconds=0")
    wait(reader := rig.client.submit(bytearray, rig.client.submit(once)))
    gc.collect()
    rig.client.submit(abs, -1).result(PATIENCE)
    (holder := rig.host_of(diary.runs()[0])).kill()
    rig.await_state(holder, "gone")
    rig.add_worker()
    with pytest.raises(TaskError) as raised:
        reader.result(PATIENCE)
    expect("only once" in str(raised.value), str(raised.value))


def test_any_client_is_told_which_future_a_detached_job_lost(rig):
    rig.start(1, AMPLE, "--checkpoint-seconds=0")
    drawn = rig.client.submit(os.urandom, 100_000, key="the-draw")
    drawn.result(PATIENCE)
    reading = dask.delayed(rig.diary.wait)("open", 1, drawn)
    job = rig.client.submit(reading, detach=True)
    rig.host_of(eventually(rig.diary.runs)[0]).kill()
    rig.diary.open("open")
    rig.add_worker()
    try:
        rig.connect().job(job.id).result(PATIENCE)
    except Exception as error:
        assert not isinstance(error, TimeoutError)
        expect("the-draw" in str(error), repr(error))


@pytest.mark.parametrize(
    "lease",
    [AMPLE, 4.0],
)
def test_graphs_survive_a_failover_by_name(rig, lease):
    """A proxy stands for the name. It leads to the new scheduler once that has taken over."""
    rig.start(0, lease)
    name, file = rig.proxied_file()
    worker = rig.add_worker(link=True)
    job = rig.connect(file).submit({"gate": (rig.diary.wait, "open", 7)}, "gate")
    rig.started("gate")
    rig.scheduler.freeze()
    rig.start_scheduler("--standby")
    address = json.loads(rig.cluster_file.read_text())["address"]
    name._target = worker.link._target = split_address(address)
    rig.diary.open("open")
    try:
        assert job.result(PATIENCE) == 7
    except ClusterError as error:
        expect(False, repr(error))


@contextlib.contextmanager
def hung(worker, store):
    """The storage is a FUSE mount that nobody serves, in the worker's own namespace."""
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0,allow_other"
        mount = ["mount", "-i", "-t", "fuse", "-o", options, "hung", store]
        within = ["nsenter", f"--target={worker.pid}", "--mount"]
        subprocess.run([*within, *mount], pass_fds=[device.fileno()], check=True)
        yield


@pytest.fixture
def store(rig):
    skip_unless_confinable()
    if os.geteuid() or not os.path.exists("/dev/fuse") or os.system("unshare --mount true"):
        pytest.skip("needs root, FUSE and a mount namespace")
    (store := rig.folder / "store").mkdir()
    return store


def test_a_new_client_is_served_while_checkpoint_storage_hangs(rig, store):
    def reach():
        links = [os.path.realpath(f"/proc/self/fd/{n}") for n in os.listdir("/proc/self/fd")]
        assert store.is_dir()
        return os.path.exists(secret) or os.path.isfile(file) or "/" in links

    rig.start(0, AMPLE, f"--checkpoint-dir={store}")
    file = rig.cluster_file
    (secret := next(store.iterdir()) / "secret").touch()
    worker = rig.add_worker(within=["unshare", "--mount"])
    assert not rig.client.get({"x": (reach,)}, "x")
    with hung(worker, store):
        for _ in range(3):  # one may be given an executor that was started beforehand
            assert not rig.connect().submit({"x": (reach,)}, "x").result(65)


@contextlib.contextmanager
def join_while_it_hangs(rig, store, *options, below="", within=()):
    def is_apart():
        return os.readlink(f"/proc/{worker.pid}/ns/mnt") != os.readlink("/proc/self/ns/mnt")

    (store / below).mkdir(exist_ok=True)
    rig.start(1, AMPLE, f"--checkpoint-dir={store / below}", "--no-compare-mounts")
    job = rig.client.submit({"x": (bytes, 100_000)}, "x", detach=True)
    job.result(PATIENCE)
    rig.workers[0].kill()
    rig.restart(*options)
    rig.scheduler.freeze()
    worker = rig.launch_worker(within=["unshare", "--mount", "--propagation=private", *within])
    eventually(lambda: is_apart() and "tidegraph" in psutil.Process(worker.pid).cmdline()[:3])
    with hung(worker, store):
        rig.scheduler.thaw()
        try:
            yield rig.connect().submit({"x": (abs, -1)}, "x")
        finally:
            job.cancel()


def test_storage_that_is_no_longer_used_holds_up_no_worker(rig, store):
    with join_while_it_hangs(rig, store, f"--checkpoint-dir={rig.folder / 'other'}") as job:
        assert job.result(PATIENCE) == 1


def test_a_worker_that_hung_storage_holds_up_leaves_its_tasks_to_others(rig, store):
    no_gates = with_only_landlock(rig.folder)
    with join_while_it_hangs(rig, store, below="checkpoints", within=no_gates) as job:
        held_up = rig.workers[-1]
        eventually(lambda: (x := rig.view(held_up)) and (x.assigned or x.state == "paused"))
        other = rig.add_worker()
        assert job.result(60) == 1
        assert rig.view(held_up).state == "paused"
    other.kill()
    assert rig.connect().submit({"x": (abs, -2)}, "x").result(PATIENCE) == 2


@pytest.mark.parametrize(
    ("below", "namespaces"),
    [
        ("", True),
        ("checkpoints", True),
        pytest.param("checkpoints", False, marks=open_bug("K15: it can put up no gate")),
    ],
)
def test_a_worker_may_join_while_checkpoint_storage_hangs(rig, store, below, namespaces):
    within = () if namespaces else with_only_landlock(rig.folder)
    with join_while_it_hangs(rig, store, below=below, within=within) as job:
        try:
            assert job.result(30) == 1
        except TimeoutError:
            expect(False, "a trivial task has waited for 30 s")


def after(command):
    return ["sh", "-c", f'{command} && exec "$@"', "-"]


def with_only_landlock(folder):
    """That hides nothing in the working and temporary folders."""
    (work := folder / "work").mkdir()
    apart = ["env", f"--chdir={work}", f"TMPDIR={work}", f"TIDEGRAPH_DATA={folder}"]
    return [*apart, "unshare", "-r", *after("echo 0 > /proc/sys/user/max_mnt_namespaces")]


def test_a_worker_with_only_landlock_serves_new_clients_while_storage_hangs(rig, store):
    def holds_rules(pid):
        with contextlib.suppress(OSError):
            links = [f"/proc/{pid}/fd/{n}" for n in os.listdir(f"/proc/{pid}/fd")]
            return any(os.path.realpath(x).endswith("[landlock-ruleset]") for x in links)

    def children():
        return [child.pid for child in psutil.Process(worker.pid).children()]

    def new_executor():
        with rig.connect() as client:
            return client.submit(os.getpid).result(65)

    def reach(diary, own, *secrets):
        diary.wait("returned")
        for secret in secrets:
            with pytest.raises(PermissionError):
                secret.read_text()
        assert holds_rules("self") is False
        return own.read_text()

    (packs := store / "checkpoints").mkdir()
    (own := store / "data").write_text("read")
    rig.start(0, AMPLE, f"--checkpoint-dir={packs}")
    secrets = [rig.cluster_file, *(folder / "secret" for folder in packs.iterdir())]
    for secret in secrets[1:]:
        secret.touch()
    within = ["unshare", "--mount", *after("mount --make-rshared /")]
    worker = rig.add_worker(within=within + with_only_landlock(rig.folder))
    eventually(lambda: new_executor() and any(map(holds_rules, children())), PATIENCE)
    with hung(worker, store):
        earlier = children()
        eventually(lambda: new_executor() not in earlier, PATIENCE)
        job = rig.connect().submit({"x": (reach, rig.diary, own, *secrets)}, "x")
        rig.started("x")
        unmount = ["nsenter", f"--target={worker.pid}", "--mount", "umount", "-cil", store]
        subprocess.run(unmount, check=True)
    rig.diary.open("returned")
    assert job.result(PATIENCE) == "read"


@pytest.mark.parametrize("namespaces", [True, False])
def test_its_tasks_reach_no_checkpoint_when_the_storage_returns(rig, store, namespaces):
    diary, folder = rig.diary, rig.folder

    def reach(secret):
        diary.note()
        while True:
            is_last = (folder / "returned").exists()
            with contextlib.suppress(OSError):
                return secret.read_text()
            if is_last:
                with pytest.raises(PermissionError):  # and so is not taken for missing
                    secret.read_text()
                return "refused"

    within = after("mount --make-rshared /")  # so that executors see it unmounted
    if not namespaces:
        within += with_only_landlock(folder)
    with join_while_it_hangs(rig, store, within=within) as job:
        assert job.result(PATIENCE) == 1
        (secret := next(store.iterdir()) / "secret").write_text("reached")
        job = rig.connect().submit({"x": (reach, secret)}, "x")
        run = rig.started("x")
        spaces = {os.readlink(f"/proc/{pid}/ns/mnt") for pid in (run.worker, run.executor)}
        assert len(spaces) == 1 + namespaces
        unmount = ["nsenter", f"--target={run.worker}", "--mount", "umount", "-cil", store]
        subprocess.run(unmount, check=True)
    diary.open("returned")  # and a read that had reached the hung mount has now ended
    assert job.result(PATIENCE) == "refused"


@pytest.mark.parametrize("storage", ["current", "former"])
def test_a_task_waits_for_its_own_data_on_a_hung_mount_and_gets_no_checkpoint(rig, store, storage):
    diary = rig.diary

    def reach(secret, own):
        diary.note()
        with contextlib.suppress(OSError):
            return secret.read_text()
        return own.read_text()

    (own := store / "data").write_text("own")
    options = [f"--checkpoint-dir={rig.folder / 'other'}"] * (storage == "former")
    within = after("mount --make-rshared /")  # so that executors see it unmounted
    with join_while_it_hangs(rig, store, *options, below="packs", within=within) as job:
        assert job.result(PATIENCE) == 1
        (secret := next(store.glob("packs/tidegraph-*")) / "secret").write_text("reached")
        job = rig.connect().submit({"x": (reach, secret, own)}, "x")
        run = rig.started("x")
        unmount = ["nsenter", f"--target={run.worker}", "--mount", "umount", "-cil", store]
        subprocess.run(unmount, check=True)
    assert job.result(PATIENCE) == "own"
    assert len(diary.runs()) == 1


@pytest.mark.parametrize("seconds", [230, 2300])
def test_a_long_task_that_is_like_its_kind_is_not_restarted(seconds):
    """The core alone, in virtual time. Of 22 equal tasks, four start a minute late."""
    joins = [io.WorkerJoined(control.Peer(n, "", ""), 8, 1 << 32, 0.0) for n in (1, 2, 3)]
    cluster = Stepper(0, *joins)
    tasks = {("work", i): (abs, i) for i in range(22)}
    graph = cluster.submit("ada", tasks, list(tasks)).id
    core, stimuli, running, ended = cluster.core, cluster.stimuli, {}, 0
    for now in range(seconds + 120):
        instructions, stimuli = core.step(now, stimuli), []
        orders = [(x.worker, m) for x in instructions if type(x) is io.ToWorker for m in x.messages]
        for worker, order in orders:
            if isinstance(order, control.Assign):
                for run, task in enumerate(order.tasks, order.first):
                    running[task] = worker, run, now + 60 * (task >= 18)
            elif isinstance(order, control.Ping):
                busy = [
                    control.Running(graph, task, run, now - began)
                    for task, (host, run, began) in running.items()
                    if host == worker and now > began
                ]
                stimuli.append(io.FromWorker(worker, [control.Pong(order.sent, now, 0, 0, busy)]))
        expect(not core.counters["stragglers restarted"], f"one was restarted after {now} s")
        for task, (worker, run, began) in list(running.items()):
            if now >= began + seconds:
                report = control.Finished(graph, [task], [run], [10_000], [1], [seconds * 10**6])
                stimuli.append(io.FromWorker(worker, [report]))
                del running[task]
                ended += 1
    assert ended == 22
