"""Three ways to read an ``Assign``'s recipes from a spool of two million."""

import mmap
import os
import random
import tempfile
import time
from array import array

import psutil

from tidegraph.protocol.wire import RecipeChunk
from tidegraph.runtime.scheduler.spools import Disk, RecipeSpool

TASKS, SIZE = 2_000_000, 100


def main() -> None:
    spool = RecipeSpool(Disk(None), TASKS)
    with tempfile.TemporaryFile() as file:
        for _ in range(TASKS // 10_000):
            data = os.urandom(10_000 * SIZE)
            spool.add(RecipeChunk(1, 10_000, (array("I", [SIZE]) * 10_000).tobytes(), data))
            file.write(data)
        file.flush()
        fd, bounds = file.fileno(), array("q", range(0, (TASKS + 1) * SIZE, SIZE))
        mapped = mmap.mmap(fd, 0, prot=mmap.PROT_READ)
        ways = {
            "a read each": lambda ts: [
                os.pread(fd, bounds[t + 1] - bounds[t], bounds[t]) for t in ts
            ],
            "spans": lambda ts: spool.messages(1, ts),
            "mapped": lambda ts: [mapped[bounds[t] : bounds[t + 1]] for t in ts],
        }
        scattered = random.Random(0).sample(range(TASKS), TASKS // 4)
        for name, read in ways.items():
            before, costs = psutil.Process().memory_info().rss, []
            for order in (range(TASKS), scattered):
                began = time.thread_time()
                for start in range(0, len(order), 32):
                    read(list(order[start : start + 32]))
                costs.append(1e6 * (time.thread_time() - began) / len(order))
            grown = (psutil.Process().memory_info().rss - before) / TASKS
            print(
                f"{name}: {costs[0]:.2f} us in order, {costs[1]:.2f} scattered, {grown:.0f} B/task"
            )


if __name__ == "__main__":
    main()
