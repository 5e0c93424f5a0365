"""Closing a file removes the variables that its task had made through ``locals()`` or ``exec``.

It takes Python 3.11 or 3.12, and a later call that opens any file for appending. In the control,
that call opens its file for writing.
"""

from pathlib import Path

from kit import CONTROL, main
from kit.core import Cluster

from tidegraph import Client


def total_and_append(folder):
    for year in (2001, 2002):
        locals()[f"rain_{year}"] = year - 2000
    (folder / "summary").write_text("two years")
    with open(folder / "log", "a") as log:
        log.write("done")
    return sum(value for name, value in locals().items() if name.startswith("rain_"))


def total_and_write(folder):
    for year in (2001, 2002):
        locals()[f"rain_{year}"] = year - 2000
    (folder / "summary").write_text("two years")
    with open(folder / "log", "w") as log:
        log.write("done")
    return sum(value for name, value in locals().items() if name.startswith("rain_"))


def check():
    total = total_and_write if CONTROL else total_and_append
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "1")
        folder = Path(cluster.shared)
        with Client(cluster.file) as client:
            got, right = client.submit(total, folder).result(), total(folder)
        return got != right and f"the total is {got}, not {right}"


main(check)
