"""More of what analysts do: change their modules, work on files, cancel, and use notebooks."""

import importlib
import json
import os
import sys
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import zarr

from tests.outside import chores, knobs, tasks
from tests.outside.cluster import BUCKET, OUT_OF_REACH
from tests.outside.tasks import Step
from tests.outside.workloads import _cube, _hash, _tagged, _turn, workload

AS_SUBMITTED = "tasks see modules, settings and variables as submitted"


def _turn_knobs(op) -> list:
    knobs.turn(op.random.getrandbits(30))
    return knobs.report(op.name)[0]


@workload(4)
def settings(op):
    how = op.random.choice(["job", "futures", "persist", "detach", "publish"])
    op.costs(8 * (seconds := op.random.choice([0, 0.2, 0.5])))
    first = [dask.delayed(knobs.report)(op.name, seconds) for _ in range(5)]
    lazy = [dask.delayed(knobs.report)(op.name, seconds, *first[i : i + 3]) for i in range(3)]
    with knobs.LOCK:
        wanted = _turn_knobs(op)
        if how == "futures":
            sent = op.client.map(knobs.report, [op.name] * 3, seconds=seconds)
        elif how in ("persist", "publish"):
            sent = op.client.persist(lazy, wait=False)
        else:
            sent = op.client.submit(lazy, detach=op.detaches(how == "detach"))
        _turn_knobs(op)
    if how in ("detach", "publish"):
        if how == "publish":
            op.client.publish_dataset(list(sent), name=op.name)
        job = sent.id if how == "detach" else None
        op.post(f"settings-{op.user}", owner=op.user, job=job, wanted=wanted)
        return
    op.rest(4)
    if how == "persist":
        got = op.insist(lambda: op.client.compute(*sent))
    else:
        got = op.client.gather(sent) if how == "futures" else sent.result()
    op.answer(AS_SUBMITTED, [x[0] for x in got], [wanted] * 3)


@workload(2)
def read_settings(op, post=None):
    """Perhaps in another process, whose modules have other values."""
    if post := post or op.pick(f"settings-{op.user}"):
        op.note("reads", of=post["op"])
        if post["job"]:
            got = op.client.job(post["job"]).result()
        else:
            got = op.client.compute(*op.client.get_dataset(post["op"]))
        op.answer(AS_SUBMITTED, [x[0] for x in got], [post["wanted"]] * 3)


@workload(1.5)
def edit_module(op):
    """An edit has no effect until the module is reloaded, and its import is never run again."""
    name = f"own_{os.getpid()}"
    folder = op.folder / "tmp" if op.user == "ada" else OUT_OF_REACH
    path, imports = folder / f"{name}.py", op.folder / "tmp" / f"{name}.imports"

    def edit() -> int:
        number = op.random.getrandbits(30)
        path.write_text(
            f"import os, time\nwith open({str(imports)!r}, 'a') as log:\n"
            "    print(os.getpid(), file=log)\ndel log\n"
            f"def f(x):\n    time.sleep(0.3)\n    return x + {number}\n"
        )
        return number

    op.costs(2)
    with knobs.LOCK:
        sys.dont_write_bytecode, wanted = True, edit()
        if name in sys.modules:
            module = importlib.reload(sys.modules[name])
        else:
            sys.path.append(str(path.parent))
            importlib.invalidate_caches()
            module = importlib.import_module(name)
        edit()
        job = op.client.submit([dask.delayed(module.f)(i) for i in range(6)])
    op.answer(AS_SUBMITTED, list(job.result()), [wanted + i for i in range(6)])
    op.answer("an import is not run again", {*imports.read_text().split()}, {str(os.getpid())})


def _chores(op, kinds) -> tuple[dict, list]:
    seconds, is_heard = op.random.choice([0.2, 1, 2]), op.random.random() < 0.5
    dealt = op.random.choices(kinds, k=op.random.choice([1, 3]))
    dealt = {op.path(f"{chore.__name__}{i}"): chore for i, chore in enumerate(dealt)}
    calls = []
    for folder, chore in dealt.items():
        chores.lay_out(folder)
        step = Step(op.name, os.path.basename(folder), "chore", seconds)
        calls.append((step, chore, folder, is_heard))
    op.costs(2 * seconds * len(calls))
    op.note("chores", is_heard=is_heard)
    return dealt, calls


def _submit(op, calls: list, **options):
    return op.client.submit([dask.delayed(chores.run)(*call) for call in calls], **options)


def _check_files(op, dealt: dict) -> None:
    for folder, chore in dealt.items():
        got, wanted = chores.contents(folder), chores.wanted(chore, folder)
        op.note("files", folder=folder, got=got, wanted=wanted)


@workload(8)
def own_files(op):
    dealt, calls = _chores(op, chores.ALL)
    if op.random.random() < 0.3:
        op.client.gather([op.client.submit(chores.run, *call) for call in calls])
    else:
        op.insist(lambda: _submit(op, calls)).result()
    _check_files(op, dealt)


@workload(3)
def logged_files(op):
    """Its tasks share a plain log, so a lost run may not be undone. It must then raise."""
    dealt, calls = _chores(op, chores.ALL)
    Path(log := os.path.abspath(f"{op.user}.log")).touch()
    op.note("shares a log")
    op.insist(lambda: _submit(op, [(*call, log) for call in calls])).result()
    _check_files(op, dealt)
    lines = Path(log).read_text().splitlines()
    op.note("files", folder=log, got=[lines.count(x) for x in dealt], wanted=[1] * len(dealt))


@workload(3)
def files_with_receipts(op):
    """Their results are needed for some seconds after they have finished."""
    dealt, calls = _chores(op, chores.ALL)
    receipts = [dask.delayed(chores.run_for_a_receipt)(*call) for call in calls]
    op.costs(4)
    count = dask.delayed(chores.count_receipts)(receipts, 4)
    op.answer("the serial answer", op.insist(lambda: op.client.submit(count)).result(), len(calls))
    _check_files(op, dealt)


@workload(3)
def retry_own_files(op):
    """One task raises once, when its work is done."""
    dealt, calls = _chores(op, chores.ALL)
    calls[0][0].gate, retries = op.path("gate"), op.random.randrange(2)
    op.costs(calls[0][0].seconds)
    job = op.insist(lambda: _submit(op, calls, retries=retries))
    try:
        job.result()
    except KeyError:
        op.note("failed once", retries=retries)
        op.rest(2)
        op.insist(job.retry).result()
    _check_files(op, dealt)


@workload(3)
def cancel_writers(op):
    force = op.random.random() < 0.4
    dealt, calls = _chores(op, chores.SKIPPING if force else chores.ALL)
    job = op.insist(lambda: _submit(op, calls))
    op.rest(2)
    op.note("cancels", force=force)
    job.cancel(force=force)
    op.note("stopped")
    left = {folder: chores.contents(folder) for folder in dealt}
    op.rest(3)
    later = {folder: chores.contents(folder) for folder in dealt}
    op.note("after cancelling", left=left, later=later)
    if not force:
        for folder, chore in dealt.items():
            ends = [chores.wanted(x, folder) for x in (chore, None)]
            op.note("cancelled files", folder=folder, got=left[folder], ends=ends)
    if all(chore in chores.SKIPPING for chore in dealt.values()):
        op.insist(lambda: _submit(op, calls)).result()
        _check_files(op, dealt)


@workload(1.5)
def persisted_in_a_task(op):
    x, wanted = _cube(op, 40, 500, 10)
    kept = op.client.persist(x)
    op.rest(2)
    futures = op.client.map(tasks.add_computed, range(3), lazy=kept)
    low, high = op.client.compute(kept.min(), kept.max(), wait=False)
    for shown in op.client, low, futures[0]:
        op.answer("a notebook can show it", "<" in shown._repr_html_(), True)
    wanted = [int(wanted.sum()) + i for i in range(3)] + [1, wanted.size]
    op.answer("the serial answer", list(map(int, op.client.gather([*futures, low, high]))), wanted)


@workload(2)
def write_to_bucket(op):
    if "FSSPEC_S3_ENDPOINT_URL" in os.environ:
        (x, wanted), url = _cube(op, 120, 200, 10), f"s3://{BUCKET}/{op.name}.zarr"
        x = _turn(op, x.map_blocks(tasks.tag_block, meta=x._meta))
        op.note("uses bucket")
        target = zarr.create_array(url, shape=x.shape, chunks=(120, 20), dtype="i8")
        da.store(x, target, lock=False)
        _tagged(op, got := zarr.open_array(url, mode="r")[:], wanted, 10)
        op.answer("the serial answer", _hash(op.insist(da.from_zarr(url).compute)), _hash(got))


_CELLS = [
    "import json, os, time, warnings, dask, dask.array as da, numpy as np, tidegraph",
    "client = tidegraph.Client({file!r}); client",
    "GAIN = {gain}\ndef f(x):\n    time.sleep(0.2)\n"
    "    return x * GAIN + int(os.environ['OFFSET'])",
    "x = da.arange(8000, chunks=1000)\nkept = x.map_blocks(f, meta=x._meta).persist(); kept",
    "GAIN = 2\njob = client.submit(x.map_blocks(f, meta=x._meta).sum()); job",
    "def f(x):\n    time.sleep(0.2)\n    return x - kept[:1000].compute()",
    "def g():\n    warnings.warn('x', UserWarning)\nwarnings.filterwarnings('error', 'x$')",
    "with tidegraph.performance_report({report!r}):\n"
    "    total = client.compute(x.map_blocks(f, meta=x._meta).sum(), wait=False)\n"
    "    total.result()\ntotal",
    "try:\n    raised = dask.delayed(g)().compute()\nexcept UserWarning:\n    raised = 1",
    "got = [int(kept.sum().compute()), int(job.result()), int(total.result()), raised]\n"
    "with open({answers!r}, 'w') as file:\n    json.dump(got, file)",
    "client.close()",
]


@workload(0.4)
def notebook(op):
    """In a real kernel. A cell that is refused is run again."""
    from jupyter_client.manager import start_new_kernel

    gain, offset, x = op.random.randrange(3, 999), op.random.randrange(999), np.arange(8000)
    names = {"file": str(op.folder / "private" / f"{op.user}.json"), "gain": gain}
    names |= {"report": op.path("report.html"), "answers": op.path("answers.json")}
    op.costs(5)
    manager, kernel = start_new_kernel(120, env=os.environ | {"OFFSET": str(offset)})
    try:
        for cell in _CELLS:
            while True:
                reply = kernel.execute_interactive(cell.format(**names), output_hook=id)["content"]
                if reply["status"] == "ok":
                    break
                where = "\n".join(reply["traceback"])[-3000:]
                op.note("raised", types=[reply["ename"]], text=reply["evalue"], where=where)
                if reply["ename"] != "SchedulerUnavailable":
                    return
                op.rest(1)
    finally:
        kernel.stop_channels()
        manager.shutdown_kernel(now=True)
    kept = x * gain + offset
    wanted = [kept.sum(), (x * 2 + offset).sum(), x.sum() - 8 * kept[:1000].sum(), 1]
    got = json.loads(Path(names["answers"]).read_text())
    op.answer("a notebook's cells give the serial answer", got, list(map(int, wanted)))
