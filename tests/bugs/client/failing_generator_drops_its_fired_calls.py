"""``fire_and_forget(generator)`` fires none of the calls already made if the generator raises.

Closing then cancels them. In the control the generator ends well.
"""

import contextlib
import time
from pathlib import Path

from kit import CONTROL, main
from kit.core import Cluster

from tidegraph import Client, fire_and_forget


def save(path):
    time.sleep(2)
    path.write_text("the result")


def check():
    def calls():
        for path in paths:
            yield client.submit(save, path)
        if not CONTROL:
            raise FileNotFoundError("the next input")

    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        paths = [Path(cluster.shared, name) for name in "abc"]
        with contextlib.suppress(FileNotFoundError), Client(cluster.file) as client:
            fire_and_forget(calls())
        lost = [path.name for path in paths if not path.exists()]
        return lost and f"{lost} were not saved"


main(check)
