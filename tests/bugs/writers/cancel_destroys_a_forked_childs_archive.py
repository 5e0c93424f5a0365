"""Cancelling a task destroys the local archive that its forked child was adding to.

The child ends without closing the archive, though the task waits for it. The control's child is a
new interpreter.
"""

import multiprocessing
import subprocess
import sys
import zipfile
from pathlib import Path

from kit import CONTROL, until
from kit.writers import Cluster, main

ADD = """
import os, time, zipfile
os.chdir({folder!r})
with zipfile.ZipFile("days.zip", "a") as archive:
    archive.writestr("today", bytes(100_000))
    os.mkdir("midway")
    for _ in range(60):
        time.sleep(0.1)
"""


def run(code, forks):
    if forks:
        child = multiprocessing.get_context("fork").Process(target=exec, args=(code, {}))
        child.start()
        wait = child.join
    else:
        wait = subprocess.Popen([sys.executable, "-c", code]).wait
    try:
        wait()
    finally:
        wait()


def check(folder):
    with zipfile.ZipFile(path := Path(folder, "days.zip"), "w") as archive:
        archive.writestr("yesterday", b"old")
    with Cluster(folder, 1) as cluster, cluster.client() as client:
        future = client.submit(run, ADD.format(folder=folder), not CONTROL)
        until(Path(folder, "midway").exists)
        future.cancel()
        return not zipfile.is_zipfile(path) and "the archive is unreadable"


main(check)
