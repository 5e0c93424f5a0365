"""One client's process, whose threads do *operations* from ``workloads`` until told to stop."""

import contextlib
import faulthandler
import itertools
import json
import os
import random
import signal
import sys
import threading
import time
import traceback
import warnings
from pathlib import Path

import tidegraph
from tests.outside import features, night, tasks, workloads  # noqa: F401 - they add workloads
from tests.outside.record import Recorder


class Operation:
    """What a workload uses to say what it sent and got. It judges nothing."""

    def __init__(self, analyst: "Analyst", name: str, chance: random.Random):
        self.client, self.user, self.name = analyst.client, analyst.user, name
        self.random, self._analyst, self.folder = chance, analyst, analyst.folder

    def note(self, event: str, **fields) -> None:
        self._analyst.note(event, **{"op": self.name} | fields)

    def path(self, name: str) -> str:
        os.makedirs(self.name, exist_ok=True)
        return os.path.abspath(f"{self.name}/{name}")

    def costs(self, seconds: float) -> None:
        """Its tasks take so long, one after another."""
        self.note("costs", seconds=seconds)

    def rest(self, most: float) -> None:
        self.costs(seconds := self.random.random() * most)
        time.sleep(seconds)

    def answer(self, promise: str, got, wanted) -> None:
        self.note("answer", promise=promise, got=got, wanted=wanted)

    def values(self, values, wanted: list, of: str | None = None) -> None:
        seen = list(map(tasks.summary, values))
        self.answer("the serial answer", [text for text, _ in seen], wanted)
        draws = sorted({draw for _, draws in seen for draw in draws})
        self.note("draws", of=of or self.name, draws=draws)

    def raised(self, error: BaseException) -> None:
        types = [kind.__name__ for kind in type(error).__mro__]
        where = "".join(traceback.format_exception(error))[-3000:]
        key = getattr(error, "key", None)
        self.note("raised", types=types, text=str(error)[:600], key=key, where=where)

    @contextlib.contextmanager
    def submitting(self):
        """Around the call that sends its first tasks."""
        self.note("submit")
        try:
            yield
        except tidegraph.SchedulerUnavailable:
            self.note("refused")
            raise
        self.note("accepted")

    def detaches(self, it_does: bool) -> bool:
        if it_does:
            self.note("detaches")
        return it_does

    def insist(self, call):
        """As a user would, when told that there is no scheduler."""
        while True:
            try:
                return call()
            except tidegraph.SchedulerUnavailable as error:
                self.raised(error)
                time.sleep(0.5)

    def post(self, topic: str, **fields) -> None:
        """Tell every process of something that is confirmed, and must last."""
        self.note("confirmed", topic=topic.split("-")[0])
        draft = self._analyst.board / f".{self.name}"
        draft.write_text(json.dumps({"op": self.name} | fields))
        draft.rename(draft.with_name(f"{topic}.{time.time():.3f}.{self.name}"))

    def pick(self, topic: str) -> dict | None:
        """The first few and the last few are far busier than the rest."""
        posts = sorted(self._analyst.board.glob(f"{topic}.*"), reverse=self.random.random() < 0.5)
        return json.loads(posts[self.hot(len(posts))].read_text()) if posts else None

    def hot(self, count: int) -> int:
        return self.random.choices(range(count), [(i + 1) ** -1.3 for i in range(count)])[0]


class Analyst:
    def __init__(self, folder: Path, user: str, seed: str):
        self.folder, self.user, self.seed, self.board = folder, user, seed, folder / "board"
        self.process, self._numbers = os.environ["OUTSIDE_PROCESS"], itertools.count()
        self.note = Recorder(folder, self.process)
        self.client = tidegraph.Client(folder / "private" / f"{user}.json", progress=False)

    def do(self, kind: str, *arguments) -> None:
        name = f"{self.process}-{next(self._numbers)}"
        op = Operation(self, name, random.Random(f"{self.seed}/{name}"))
        op.note("invoke", kind=kind, process=self.process)
        try:
            workloads.FUNCTIONS[kind](op, *arguments)
        except BaseException as error:
            op.raised(error)
        op.note("return")

    def work(self, thread: int, kinds: list[str]) -> None:
        """Each thread has its favourites, and its own pace."""
        chance = random.Random(f"{self.seed}/{self.process}/{thread}")
        weights = [workloads.WEIGHTS[kind] * chance.choice([0.3, 1, 1, 4]) for kind in kinds]
        while not (self.folder / "stop").exists():
            self.do(chance.choices(kinds, weights)[0])
            time.sleep(chance.random() * (3 if chance.random() < 0.05 * thread else 0.05))

    def audit(self) -> None:
        """Read once more all that was confirmed to this user."""
        kinds = {"job": "collect", "dataset": "read_dataset", "file": "read_file"}
        kinds |= {"settings": "read_settings"}
        for path in sorted(self.board.glob("[!.]*")):
            if (post := json.loads(path.read_text()))["owner"] == self.user:
                self.do(kinds[path.name.split(".")[0].split("-")[0]], post)
        for number in range(workloads.REGISTERS):
            self.do("read_array", number)
            self.do("read_name", number)
            self.do("read_netcdf", number)
        self.do("read_ledger")


def main(folder: str, user: str, seed: str, threads: str, *kinds: str) -> None:
    """With no threads, it audits."""
    faulthandler.register(signal.SIGUSR1)
    warnings.simplefilter("ignore")
    analyst = Analyst(Path(folder), user, seed)
    busy = [threading.Thread(target=analyst.work, args=(i, kinds)) for i in range(int(threads))]
    for thread in busy:
        thread.start()
    for thread in busy:
        thread.join()
    if not busy:
        analyst.audit()
    analyst.do("close")


if __name__ == "__main__":
    main(*sys.argv[1:])
