"""An open archive behind a cache, or inside another archive, is read from the file that replaced it.

Serially a lazy frame goes on reading the archive that it opened. That is kept only for an archive
that is opened directly. Through ``dir://`` the task fails instead. No fault is needed.
``--control`` runs the same graphs serially.
"""

import os
import sys
import tempfile
import traceback
import zipfile

import dask.dataframe as dd

from tidegraph import Client, TaskError

CONTROL = "--control" in sys.argv


def publish(folder, value):
    new = f"{folder}/new"
    with zipfile.ZipFile(new, "w") as archive:
        archive.writestr("a.csv", f"a\n{value}\n")
    os.replace(new, f"{folder}/data.zip")
    with zipfile.ZipFile(new, "w") as archive:
        archive.write(f"{folder}/data.zip", "data.zip")
    os.replace(new, f"{folder}/outer.zip")


def check():
    serial = {"scheduler": "sync"} if CONTROL else {}
    wrong = []
    with tempfile.TemporaryDirectory() as root, Client(n_workers=1, progress=False):
        for url in (
            "zip://a.csv::{}/data.zip",
            "zip://a.csv::simplecache::{}/data.zip",
            "zip://a.csv::filecache::file://{}/data.zip",
            "simplecache::zip://a.csv::{}/data.zip",
            "zip://a.csv::zip://data.zip::{}/outer.zip",
            "zip://a.csv::dir://data.zip::file://{}",
        ):
            publish(folder := tempfile.mkdtemp(dir=root), 1)
            old = dd.read_csv(url.format(folder))
            publish(folder, 7)
            try:
                got = old.a.sum().compute(**serial)
            except TaskError as error:
                got = str(error).splitlines()[0][:130]
            if got != 1:
                wrong.append(f"{url}: {got}, and not 1")
    return wrong


if __name__ == "__main__":
    try:
        problems = check()
    except BaseException:
        traceback.print_exc()
        sys.exit(2)
    print("\n".join(f"BUG: {x}" for x in problems) or "ok")
    sys.exit(1 if problems else 0)
