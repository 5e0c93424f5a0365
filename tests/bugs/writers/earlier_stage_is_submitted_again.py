"""A later stage's error makes ``gather`` raise, and the first stage, made again, reads a half file.

Only calls of the failed function wait for their first making. The control waits for the others too.
"""

import contextlib
import time
from pathlib import Path

from kit import CONTROL, wait_until
from kit.writers import Cluster, main

from tidegraph import wait


def await_file(path):
    while not path.exists():
        time.sleep(0.02)


def load(path):
    if path.name == "bad":
        return await_file(path.with_name("table"))
    if not path.exists():
        with open(path, "w") as file:
            await_file(path.with_name("go"))
            file.write("whole")
    return path.read_text()


def analyse(text, is_mended):
    return len(text or "" if is_mended else text)


def check(folder):
    paths, go = [Path(folder, name) for name in ("bad", "table")], Path(folder, "go")
    with Cluster(folder, slots=2) as cluster, cluster.client() as client:
        with contextlib.suppress(TypeError):
            client.gather(client.map(analyse, first := client.map(load, paths), is_mended=False))
        if CONTROL:
            go.touch()
            wait(first)
        again = client.map(analyse, client.map(load, paths), is_mended=True)
        wait_until(again[1].done, 8)
        go.touch()
        return (lengths := client.gather(again)) != [0, 5] and f"{lengths}, not [0, 5]"


main(check)
